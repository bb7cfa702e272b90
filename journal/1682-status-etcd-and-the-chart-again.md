# 1682. `status`, etcd's restart and the chart, again

**`status --json` took 5.5 s at 10,000 nodes.** We guessed that reading the store was slow, but that took 0.9 s. The rest was one thread that opened every connection. On all 32 cores it takes 2.3 s.
Writing the models without a `Value` in between printed 0.7 with other digits than 0.3.0 does, so that stays.

**All of etcd restarted** after 15 s down, and all 10,000 were listed 26 s later ([the figures](../docs/fleet.md#large-fleets)). Twenty rollouts in the default quota are still extrapolated from three.
On five shared cores the fleet joined in 99 s once, and not within 300 s in the run that was meant for them.

**A second `helm rollback` met the first one's failed Job.** A hook that ran `kubectl` would need rights and a pod, which a full cluster may not start. Helm deletes whatever has a hook's name, so the hook is a Job of the same name with no completions.
`--once` then took the second order for a repeat and reported success, so a way back that is stopped now forgets its order. `make test-kubernetes` passed with 19,351 queries, on its third run.
The first two failed in the new step's script, which expected one Job, and on Helm's limit of ten revisions.

**The crate** now has layers and no circles, and is only about 100 lines shorter. We found little else that could go without losing a check, until 0.3.0's records and recalls can.
