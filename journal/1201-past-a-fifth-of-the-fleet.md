# 1201. Past a fifth of the fleet

**The problem.** A [fence](1200-fences-in-place-of-verdicts.md) lasts until an operator lifts it. If a class hides a difference between sound machines, fences could empty a fleet in a way that no restart mends.
So at most a fifth is fenced, which is the spare capacity. But a fleet of under five has no fifth, and a server past the limit is just as wrong as one within it.

| Option past the limit | Result |
|---|---|
| Raise an alert, and let it serve | One wrong server of three would spoil a third of the answers for good. Release 0.3 kept it out. |
| Fence it anyway | There would be no limit. |
| Suspend it from that one version, while any running node remembers | Built first. It held through rolling restarts, so it was no real limit. But once the server and all the frontends had been down together, it gave wrong answers again. |
| Suspend it from that one version, until an operator lifts that | Chosen. No restart costs a right answer, and it needs less code. A mistake costs one version some servers, and no other model any. |

A suspension becomes a fence when there is room.

**The last server.** It takes two servers in service to contradict another, so one after another they cannot all go. But three frontends can each contradict one of three at the same moment, on three inputs.
So the list numbers its failures, and the frontend that asked lifts its own if all the servers that it relied on were out before it. The last failure that stands therefore leaves a server. That needs the store, and that frontend.
We rejected letting back whichever is last in the fleet, since a wrong server would then answer as soon as the sound ones had left.

The list is under one key, and is changed by compare-and-swap. With a key for each fence, frontends that race would each see room. Ten that race over twenty servers now fence four and suspend six.
A frontend writes a lost list again. At first it did so only when its watch showed a change, and a test on a busy machine deleted the list before the watch had shown it at all. Now it tries each second until it sees its write.

**A wrong guess.** At first half of every class stayed in service whatever the checks found, so that clients could not choose inputs that drain it. With three of five servers wrong in different ways, the third would then serve on, though it had been shown to be wrong.
That caution is needed only where sound servers can differ: with several threads, an accelerator, a backend or `--tolerance`, or with no declared class. On one core a difference proves a fault, so there every such server is kept out.

**With only two in a class,** nothing shows which is right. To take both out would let one fault, or one near tie, stop the model. Both reload, which checks them against the known answers, and an alert names them.

**The tests** are `test_past_a_fifth_of_the_fleet_a_wrong_server_raises_an_alert_and_stays_out`, `test_a_fleet_too_small_for_a_fence_keeps_it_from_that_version_through_any_restart`,
`test_servers_that_contradict_each_other_at_once_are_not_all_suspended` and `test_a_class_whose_sound_servers_can_differ_keeps_half_of_them`.
