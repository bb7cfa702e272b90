# 3831. Bytes and stolen CPU in the simulator

## The problem
`plan` advises from the simulator, which was out by more than a factor of two in three places ([3420](3420-sending-ahead.md)). It matched twelve real machines only with a guessed jitter of 3 ms, and could not play a capped link at all.

## What changed
- **Each node's link has a rate each way,** and messages take their turns on it, as in `bench`'s switch. A job has its input's bytes, and a smaller job fewer.
- **Each lane, and each node's own thread, loses CPU in bursts.** `--stolen` gives the share for all nodes, and a `starve` fault adds to one node's. A burst has a median of 2 ms and a sigma of 1. That was a first guess, and was not tuned.
- **A pause stops a server's cores.** Its jobs used to run on as on an accelerator, so a short pause cost nothing.

## The fit
These are missed % for the scheduler of 0.5. Simulations of the first seven rows are the mean of seeds 2 and 3.

| | Real | Before | Now | Given |
|---|--:|--:|--:|---|
| Sixteen lanes on loopback, at 0.8 and 1.5 of the full rate | 0.02-0.20; 38-44 | 0.02; 37 | 0.02; 38 | |
| The same through the relay, at 4 ms | 10-15; 46-47 | 5.0; 40 | 11.5; 47 | 500 Mbit/s, which is the 3.5 ms that the relay added for a row |
| There at 512 a second, and with `plain` | 4.1-6.1; 1.8-2.7 | | 4.7; 1.5 | The same |
| Twelve machines at 2,000 a second | 1.5-4 | 6.9 | 1.2; 3.4 | 1 ms of jitter, and 10%; 15% stolen |
| At 3,200 | 25-35 | 31 | 16; 24 | |
| At 4,200 and 6,500 | 53, 73 | 52, 77 | 36, 61; 44, 65 | |
| At 6,500 with `plain` | 58 | 45 | 51; 55 | |
| Two of five servers lose 40% | 3.8-8.2 | 1.0 | **1.5**; 3.7 | 190; 205 a second |
| A link of 600, 400, 260 and 160 Mbit/s | 0; 5.7-8.5; 42-45; 69-81 | | 0.06; **2.1**; 53; 74 | 190 a second, and 17 ms |
| One server on 50 Mbit/s: rebuilt % | 15-19 | | **2.1** | |

The figures in bold are still too kind. The real runs of the last three rows had inferences of 16 to 21 ms, and the simulations 17.

## Wrong guesses
- **The tunnel's rate did not matter on the twelve machines.** With 2 Gbit/s a node, the figures moved less than with five points of stolen CPU.
- **A row is not its tensor.** With the 811 kB of the model's floats, every capped link missed most. A photo crosses as 203 kB of pixels.

Lost packets, TCP's own window and decoding are not simulated.
