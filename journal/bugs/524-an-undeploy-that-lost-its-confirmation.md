# 524. An `undeploy` that lost its confirmation wiped later settings

**How it showed.** A relay held back etcd's reply to the removal. `configure --before-deploy` was confirmed meanwhile, and its setting was lost.

**The cause.** The write was tried again on another member, and failed since it had been made. The command then read afresh, and cleared the settings a second time.

**The fix.** A command that has seen the model, and then finds it undeployed, is done.

**The test.** `an_undeploy_whose_confirmation_is_lost_leaves_later_settings` in `crates/fleet/tests/fleet/races.rs`. It failed before.

**The attack.** A relay took each write in turn of `undeploy` of a model and of a version, `deploy` and `configure`. It either passed the write on and hid the reply, or delivered it only after the command had ended. A setting and a version were confirmed meanwhile. Both stayed in all 12 runs, and no late write changed anything.
