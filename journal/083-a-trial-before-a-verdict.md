# A trial before a verdict

*Replaced by [140](140-strikes.md).*

**Problem.** In both of [its full runs](118-the-audit-again.md) the audit saw good inputs refused as `poison`, by every frontend, for 10 and 33 s.
In a shorter run a poison that hung two backends got two bystanders banned with it. `poison` tells a client never to retry.

## The causes
We had blamed the racks that were killed just before. But a dead server alone was never proof, and two other paths were. Each now has a test
that failed on `d761870`. The audit's records do not show which of them it met.

1. **A long pause passed for a hang.** A frontend that woke after 2 s read one message from each socket, found those servers alive and its jobs far past
   their deadlines, and counted each as hung. The outputs were the next messages. A server that woke did the same.
2. **Three single losses added up to a verdict that nobody could lift.** They barred the input everywhere, and only a frontend with two losses of its own gave it another try.

## The bystander cannot be told from the poison
Both were on the same two servers when those died, so their records are the same. These were weighed, and only the last was built:

| | Why not |
|---|---|
| Blame the oldest job for a hang, and the newest for a crash | A guess. One job can freeze a whole backend, older jobs included. |
| Blame an input once no frontend has shared a rival for the same servers | Two backends that are restarted together still convict whichever query had a copy on each. |
| Hold back the inputs of a crash for a moment, so that no two meet again | Every crash would cost all of its queries their deadlines. |
| Have the frontend run each suspect again by itself | It would crash a backend on purpose, for a client that may have given up. |
| **Quarantine, and one trial when the client comes back** | |

Two losses now earn `quarantined`, which says to retry. The retry runs on one of the same two servers, and settles it.

**The price:** a poison that is retried after a victim is back harms that server a second time. It still reaches only two.

## The first version did not hold
[An attack on it](135-attacking-the-quarantine.md) broke `a8e1556` in these ways, on real processes:

| | Cause | Now |
|---|---|---|
| One poison in an album got up to 5 good photos banned. A hostile tenant got 23 of another's | A trial ran beside other jobs. Trials were spread over 2 s from a server's return, so a later retry began them all at once | A server runs a trial alone, and one at a time |
| Three poisons in one request crashed 36 backends in 12 sends | Three losses at once passed for an outage, in which each input was forgiven one loss, every time. That rule was older than the trial | The rule is gone. It was there to spare innocents, which the trial does |
| Backends that took 2.6 s made an input `poison` for good | The frontend stopped waiting at 2 s, before the server's own timeout, and did so again in the trial | It waits a minute for a server that says it is at work |
| One send crashed 8 of 10 backends behind a gateway | Their 503 was taken to mean that they had not run it | A probe follows a 503 |
| A backend that gave an error and then died was crashed at every send | Failures were forgotten with their query | They are remembered |
| With no poison at all, 26 of 26 refused photos were banned after six backends hung together | A short cut: no trial was needed for an input that had been alone on a server that it lost. At light load that is the usual case | Every verdict takes a trial. `d2f6e3f` has the short cut |
| A photo stayed in quarantine for good | Its two servers came back under other names | Any server will do after 10 minutes |

Dropping the outage rule went too far. A test that kills every server but one then failed: an input that had met two of the dying waited for servers that were never
coming back. An outage now forgives nothing, but lets the trial be held anywhere, which costs a poison one more server at worst.

That was wrong in its turn. [The audit](118-the-audit-again.md) of `023b377` saw two good images convicted in 803 faults, because their trials were held just while servers were being killed.
A trial now waits until no other server has died for a second, and a death during one counts only the second time. The full audit has not run on that.

## Siblings
- A proxy took `unavailable` to a second frontend, which had not been warned yet, and lost two more servers. It takes `quarantined` nowhere.
- A client that retried at once, at the next frontend, outran the warning. A frontend now gives it at once, and holds the refusal for a quarter of a second or until the
  deadline. Through four frontends in turn, on real processes with a folder as the store and a long deadline, a poison crashed 8 of 10 backends in each of five trials before, and 2 in each after.
- Warnings were aged by the frontend that gave them, which does not wake while it is idle. Those who hear them now do it.
- A backend that gave NaN at times could get a good input `model_failed`. We first kept a slow backend's word until it had contradicted itself (`a8e1556`), since 32 ms in 60
  leaves no time for a second. That still failed the audit's rule. Now failures are remembered, so the retry can ask the second server.

## What we guessed wrong
That [counting losses](081-poison.md) could be the verdict as well as the limit. The limit must act on any doubt, and the verdict on none.
