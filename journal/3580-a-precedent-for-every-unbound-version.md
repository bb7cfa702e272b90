# 3580. A precedent for every version that no known answers bind

**The problem.** [3043](3043-versions-from-before-the-rule.md) gave a precedent only to models with steps. A smooth model of 0.5 or 0.3 with scores in the hundreds had two exact answers, 1.7e-3 apart, until `record-answers`. A running server also ignored a store that came to hold another precedent than its own.

**The rule.** Every version without binding known answers has a precedent, and a server goes by the one in the store now. A newer server still computes natively if that is within 1e-4 of the older processor, so a uniform fleet does no more work than before, and a mixed one records the probes once more at a load.

**An older server that joins late** cannot compute as the precedent's processor, and must be compared with something.

| Option | Why not, or why |
|---|---|
| The hash that models with steps use | A transformer's last bits differ, so sound servers would stay out for nothing. |
| The old known answers | 0.3 has none, and the serving fleet may itself be over 1e-4 from those of 0.5. |
| All scores of the probes | A detector has millions, and every node lists this part of the store. |
| **256 of them, at a prime stride** | Chosen. It is under 3 KB. A model that is just over 1e-4 in a few scores can pass, as in [3581](3581-a-model-that-is-steep-elsewhere.md). |

A smooth model's precedent is only a proposal until a server adds outputs, and the first to have them wins with its own processor. Otherwise a newer server that cannot trap `cpuid` would refuse every old smooth version until an older server had been upgraded, and a rolling upgrade would stall on it. The loser reloads, and may offer its copy for the moment between the end of its load and that news.

**Two precedents.** After a restore, a starting server can write its choice before the running ones write theirs back. If each side insisted, the key would flap, so the store wins. A node that sees another processor there loads the version again, and withdraws its copy first. A server that is frozen or cut off learns of it only when it returns, and can answer by the old one until it has read the store.

**Versions with no answers.** We looked for a way to record them with no command.

| Option | Why not, or why |
|---|---|
| The first upgraded server records them | If that machine is the wrong one, it shuts out every sound server, where today they outvote it. In a secured fleet servers may not write a model's record. |
| Hold servers of one kind to the precedent's outputs | The same fault. |
| Wait for two machines to agree | A fleet of one server would stop at the upgrade. |
| **`status --check` fails until they are recorded** | Chosen. It waits until no node of another release is left, so it does not stall a rolling upgrade. `deploy --no-known-answers` marks the version as excused. |

So a machine that is wrong in every process can still serve such a version until the command is run or a spot check finds it. Releases up to 0.5 did not store that flag, so their versions need it once more.
