# 3043. Versions from before the rule

**The problem.** Releases 0.4 and 0.5 recorded answers on whatever machine deployed, perhaps with saturation, and 0.3 recorded none. No server may be able to give those bits, and the versions must keep serving. `record-answers` mends a version for good, but nobody can be made to run it first.

**Saturated answers** could be kept by saturating on purpose. Servers with VNNI, which had given the true scores, would then have had to imitate the fault. So no server saturates, and such a version's scores change once, as its servers are upgraded.

**Which arithmetic, for a model with a step?** An independent check broke the first two attempts.

| Attempt | What happened |
|---|---|
| The old answers bind if any server's processor could give them | One AVX-512 server beside four with AVX2 left a top-5 model on one server of five, and on none when that one died. |
| Each server computes as the sets that all share, or follows a peer's report | 3 of 12 cold starts split, since a server could look before another had registered. Answers were 0.1 apart, and a sound machine was fenced. |
| **The first server writes that choice to the store, if none is there** | Chosen. Four cold starts of five servers under load gave one answer, on all five, with no fence. |

Servers that can compute as that processor are not held to the first one's outputs, so a faulty first server cannot shut out sound ones of its kind. Older ones are.
At first the choice was replaced when no server had been able to follow it for 5 s. The check froze three servers for 25 s, and wiped etcd: each time two arithmetics served, and sound machines were fenced. So only `record-answers` ends it, and every server that has read it writes it back after a loss.

**The upgrade itself** had two faults, found by the same check.
A frontend of 0.5 compared the first new server with old ones that saturated, and fenced it. A server with a model in 8 or 16 bits now tells such frontends that it tolerates any distance, so they fence no such server until they are upgraded.
A new frontend sent queries to old servers that 0.5 had kept idle, and 1,688 of 6,792 rows were off. It now reads 0.5's stored choice, and applies it to that release's servers. Both can go with support for 0.5.

**Versions with no answers.** A server records its own in a second process, and its workers must agree. That finds a fault in one process, and not a machine that is wrong throughout. Only another machine can show that, so `status` asks for `record-answers` until it has been run.

**Left.** While a saturated version is upgraded, old and new servers give different answers. A smooth model with large scores and old answers can still be over 1e-4 apart on two processors, until its answers are recorded.
