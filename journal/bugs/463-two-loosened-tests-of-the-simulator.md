# 463. Two loosened tests of the simulator

This check was independent of both changes.

**Repeating inputs, in `random_faults.rs`.** [Strikes](../140-strikes.md) made it play 21 s in place of 11.
At 11 s, 14 of its 800 runs have not recovered. With the first wait of a quarantine cut from 10 s to 0.2 s, for this
experiment only, all 14 have. So they are good inputs that were on three lost servers, and that wait is promised: it is
what holds a harmful input to four more servers in five minutes. The old test was wrong for those runs, but the 10 s
were given to all. Now every run is held to 11 s again, unless an input is refused as `quarantined` in the last
second, and every run is still held to 21 s as well.

**Jobs turned away, in `slow_network.rs`.** Its limit of 0.03 was a guess that was never committed, and the code that it
was written for [did not meet it](../196-the-tests-changed-before-the-release.md). Seeds 1 to 8 give 0.033 to 0.039 today.
With the weight of a frontend's own jobs set to nothing, which is the bug that it guards against, they give 0.22 to
0.24. No document promises either figure. So 0.03 was wrong, and 0.06 was looser than it needed to be. It is now 0.045.

**Fresh seeds.** 1,500 were played with each client, and once more with repeating inputs. No promise was broken. Two of
the 4,500 runs failed the check of recovery, both under `coded` through proxies, on crowded servers that miss many with no
faults. The fleet of seed 820700 misses 10 to 50% of each second without them. That of 820124 has spells of missing a third
after its overload, which can last for over half a minute. They are as common with the faults taken out (55 of 120 runs, and 60 with them)
and in the code before these fixes (93 of 400, and 97 now), and `auto` had none in 120. Their cause [was found later](547-whole-copies-kept-a-fleet-late.md).
