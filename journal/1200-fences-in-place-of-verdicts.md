# 1200. Fences in place of verdicts

**The problem.** Six known issues gave wrong `exact` answers, and three more kept sound servers out or refused good inputs. All came from one design: which output is right was decided by whichever servers were the majority that day, and the decision lived in memory.
Each repair added a rule. Verdicts followed a server to a new address ([703](bugs/703-what-verdicts-still-get-wrong.md)), servers appealed ([906](bugs/906-lost-verdicts-drained-a-fleet.md)), acquittals were heard again ([1030](bugs/1030-an-acquittal-outlasted-its-majority.md)), and newcomers waited ([1039](bugs/1039-others-used-a-newcomer-before-its-trial.md)).
Each rule then had failures of its own ([1140](bugs/1140-one-paused-juror-quarantined-an-input.md), [1141](bugs/1141-one-paused-juror-put-off-rehearings.md)).
[754](bugs/754-two-that-are-wrong-alike.md) concluded that no rule can tell new processors from servers that are wrong alike. That is true only while servers do not say what processor they have.

**The choice.** We record three facts that we used to guess.

| Fact | Was guessed from | Is now |
|---|---|---|
| Whether two servers should agree | Their outputs | The numeric class that each declares |
| Whether a newcomer is the wrong server again | Trying the input on it, while other frontends waited | The machine in its member record |
| Whether a wrong server has been mended | Later majorities | An operator's `unfence` |

So an input is needed only for one recheck, on the server that got it wrong. No other server runs it again, which ends the rules for inputs that turn harmful.
The frontend's part of the core lost 1,517 lines and gained 862. The store's list, `status`, `unfence` and the metrics added about 560.

**Measured.** Five servers ran the demo's model, and a relay changed every output of one, which its probes cannot see. We ran each release five times, alternately, and compared every answer with the model run directly.

| Wrong answers | 0.3 | Now |
|---|---|---|
| Until the server left service | 817, 406, 617, 213, 405 | 817, 411, 403, 1,209, 214 |
| Of the next 970 | 0 in all five | 0 in all five |
| Of 970, after it and the frontend were restarted, at a new address | 192, 224, 199, 189, 190 | 0 in all five |

Detection is no quicker, since one job in 1,000 is still compared, and a pair has the wrong server two times in five. That predicts a mean of 500 wrong answers, whatever the fleet's size.
A test of the core that runs many crashes took 14.5 s of CPU before and 14.7 s after, in one run each.

**What the first plan lacked.**

- It had the server alone rerun the input. The server above passes that, because its fault lies beyond what it sees. So the frontend also runs the input there 100 times before it uses the server.
- It let any two servers contradict a third. Two that are wrong alike among five would then fence a sound one, and no later majority undoes a fence. So up to nine run the input, until the rest could not change the result.
- It gave a recheck the frame of a job. The largest input and its output did not fit, so that limit is now 20 MiB.

**Release 0.3.** Its servers declare no class. Left uncompared, a wrong one would go unchecked for the whole upgrade, so they are compared with any class, as 0.3 compared them.
The cost is that a fleet of mixed processors without `--tolerance` can have a sound server fenced meanwhile, where 0.3 kept it out by a verdict. The wire keeps 0.3's messages for its servers, and nothing else of the voting remains.

**What is worse.** A mended machine needs an operator. A majority of a class that passes its probes and is wrong alike gets a sound server fenced, which a later majority used to undo.
A server that a fresh load makes right on the disputed input comes back without first answering 100 other queries.

**The tests.** The old ones used scripted servers that loaded no model. `tests/test_fences.py` states their claims on real processes, and compares the answers that clients get. The core's `rechecks.rs` keeps the orders of events that processes seldom give.
