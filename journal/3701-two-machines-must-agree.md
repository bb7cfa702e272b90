# 3701. Two machines must agree where no answers are known

**The problem.** A machine that is wrong in every process served a version with no known answers until `record-answers` or a spot check. With a wrong `atanf`, `test_witnesses.py` got exact answers that were 0.44 off. [3580](3580-a-precedent-for-every-unbound-version.md) had turned down every fix that needs no command.

**The rule.** Each server writes a summary of its outputs for the probes to the store, until two machines agree. It offers the version if another machine has given its outputs, or if there is no other machine to wait for.

| Option | Why not, or why |
|---|---|
| The first server's outputs bind | A wrong first server shuts out all sound ones. |
| Outputs in each server's report | They end with its lease, so a wrong server that outlives the sound ones would serve again. |
| Wait before the load | The first upgraded server would never be ready, so a rolling upgrade would stall. |
| Count only servers of this release as other machines | The first upgraded one would serve unchecked, for as long as it is a canary. |
| Ask a server of 0.5 over the wire | Servers would need a frontend's half of the protocol, for one upgrade. |
| **Load, be ready, and offer it once confirmed** | Chosen. An upgrade has one machine fewer for such a version, until its second machine is done. |

A server that serves alone goes on while a second machine loads, or growing from one to two would be an outage. If the two differ, both stop, since nothing says which is wrong. A single witness counts against others only while its machine is in the fleet, and two that agree count for good.

The summary adds every score into one of 31 sums for each probe. The sample of 256 scores that precedents had would miss most faults in one class of a thousand. A model with steps has hashes. A probe that a busy machine cut short is left out, or two sound machines could differ for good.

**Left.** A fleet of one machine has no check, and a fleet of two is one while either restarts, unless they have already agreed. Two machines that are wrong alike confirm each other. Servers with `--tolerance` and models that draw random numbers take no part.
