# 1201. Past a fifth of the fleet

**The problem.** A [fence](1200-fences-in-place-of-verdicts.md) lasts until an operator lifts it. If a class hides a difference between sound machines, fences could empty a fleet in a way that no restart mends.
So at most a fifth is fenced, which is the spare capacity. But a fleet of under five has no fifth, and a server past the limit is just as wrong as one within it.

| Option past the limit | Result |
|---|---|
| Raise an alert, and let it serve | One wrong server of three would spoil a third of the answers for good. Release 0.3 kept it out. |
| Fence it anyway | There would be no limit. |
| Suspend it: keep it from that one version, while any running node remembers | Chosen. It gives no wrong answer through rolling restarts, and a full restart brings back at least four fifths of the fleet. |

The store lists suspensions too, so that `status` still warns after a full restart, and so that one becomes a fence when there is room. After such a restart the server is wrong until a spot check finds it again.

The list is under one key, and is changed by compare-and-swap. With a key for each fence, frontends that race would each see room. Ten that race over twenty servers now fence four and suspend six.

**A wrong guess.** At first half of every class stayed in service whatever the checks found, so that clients could not choose inputs that drain it. With three of five servers wrong in different ways, the third would then serve on, though it had been shown to be wrong.
That caution is needed only where sound servers can differ: with several threads, an accelerator, a backend or `--tolerance`, or with no declared class. On one core a difference proves a fault, so there every such server is kept out.
Two always remain, since it takes two to contradict another.

**With only two in a class,** nothing shows which is right. To take both out would let one fault, or one near tie, stop the model. Both reload, which checks them against the known answers, and an alert names them.

**The tests** are `test_past_a_fifth_of_the_fleet_a_wrong_server_raises_an_alert_and_stays_out`, `test_a_fleet_too_small_for_a_fence_keeps_it_out_while_any_node_remembers` and `test_a_class_whose_sound_servers_can_differ_keeps_half_of_them`.
