# 7600. Frontends' steps are undone

**Found by** an independent test of [7210](7210-frontends-take-the-steps-that-an-order-allows.md), on real processes.

## How it showed

In a secured fleet the command's machine stopped, and the frontends finished 1 -> 2 by steps. `status --check` passed. Then:

- A frontend of 0.6 answered from version 1, beside new ones on 2.
- A `deploy` of 0.6 took the whole fleet back to version 1, without a word.
- After an old disk of etcd, new frontends refused 80 to 100% of queries, and `sync` did not mend that.

## Cause

A step was a second truth beside the model's record. Release 0.6 reads and rewrites only the record, and the ledger holds only the record.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Take no step while a node of 0.6 runs | That was the rule. Such a node can start later, and a command is not seen at all. |
| Have frontends write the record, or spoil it for 0.6 | They have no right to, which is why steps were made. |
| Fail `status --check` until `sync` | A warning. The wrong version would still answer. |
| Have frontends write lost steps back | It mends only the old disk. |
| Undo it | Chosen. The old bug leaves all nodes on one state, and says so. |

Steps become safe once no supported release ignores them: one release that only reads them, and then one that writes them. They also need a copy outside etcd. [The patch](7600-frontends-take-steps.patch) puts them back.

## Test

`test_a_node_of_0_6_agrees_with_the_others_after_a_commands_machine_has_stopped`.

## Cost

[7211](bugs/7211-a-secured-rollout-stopped-with-its-machine.md) is open again. Its two expected failures are back, and the two tests of forged steps went into the patch.
