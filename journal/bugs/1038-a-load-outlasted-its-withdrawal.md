# 1038. A load outlasted its version's withdrawal

**How it showed.** An independent check of the operator's commands found it. A frontend was cut off from etcd while a server loaded a slow model, and `undeploy --force` confirmed.
When the load ended, 16 s later, that frontend gave 212 answers from the undeployed model.

**The cause.** A load cannot be stopped. The server offered whatever it had loaded, and then gave it the 2 s that any version has for queries on their way.

**The fix.** It offers a bundle only if the fleet still wants it there when the load ends.

**The test.** `one_whose_load_ends_after_its_withdrawal_is_never_offered` in `crates/server/src/manager.rs` failed before.

**The attack.** One independent check undeployed a model during a slow load, and another ran twelve rounds of rollouts while nodes were paused and killed. No answer came from a withdrawn version.
