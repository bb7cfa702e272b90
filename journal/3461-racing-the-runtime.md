# 3461. Racing the runtime

**The problem.** A server took our kernels whenever their bits were right. On Zen 5 they made ResNet-50 in floats 1.2 to 1.3 times as slow as the runtime, though on Zen 3 they were quicker.

| Option | Why not, or why |
|---|---|
| A table of processors and models | It guesses from a name what a server can measure. |
| The least or the mean of a few times | One lucky or disturbed run decides. The same runtime took 10 to 19 ms for Lite2 within seconds. |
| **Turns in thread CPU time, until one side has won four** | Chosen. Neighbours in time meet the same load, and a disturbance costs one turn. |

The runtime must win a turn by 3%, since our time includes the checksums of the weights and its time does not. Both give the same bits, so servers may choose differently. The race adds 8 to 14 inferences to a load. `TAILCUT_KERNELS=always` leaves it out, so that tests of the kernels do not depend on timing.

**Measured** on a crowded Zen 4: five loads each of Lite2 and ResNet-50, in floats and in int8, all chose the kernels.

**Left.** No real load has been seen to choose the runtime, and only a unit test covers that outcome. The race uses noise, which may leave other zeros after a ReLU than photos do. It does not count the larger code seal that the kernels bring, about a millisecond ([3460](3460-mobile-networks-in-int8.md)), so it may choose them wrongly for a small model.
