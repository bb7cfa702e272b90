# 4052. Packet loss

## The problem
With 1% of packets lost on every link, the goal is to miss 0.1%. BBR missed 0.6% to 3.6% and Reno collapsed ([3801](3801-congestion-control.md)). CUBIC, which most machines have, was untried.

## One hop
[The script](4052-packet-loss.py) sends 122 kB and gets 4 kB back, 20 times a second on each of 16 links, with a round trip of 2 ms. Each row is one run of 3,200 photos on a busy machine, in ms. Rows with two figures ran twice.

| | Median | p99 | p99.9 | Over 20 ms |
|---|--:|--:|--:|--:|
| No loss: BBR; CUBIC | 2.8; 2.5 | 5.9; 5.8 | 8.8; 8.5 | 0 |
| CUBIC | 23 | 267 | 647 | 57% |
| CUBIC, with a least timeout of 8 ms | 22 | 122 | 191 | 55% |
| CUBIC, striped over 8 connections | 6.9 | 208 | 253 | 16% |
| Both | 6.7 | 32 | 44 | 12% |
| **BBR** | 6.7, 6.4 | 107, 38 | 505, 184 | 3.0%, 1.9% |
| BBR, with a least timeout of 8 ms | 7.1, 6.7 | 27, 25 | 47, 36 | 2.9%, 2.3% |
| The same over 4 connections | 5.4 | 31 | 76 | 5.0% |
| BBR, with three tiny packets behind each message | 7.3 | 75 | 466 | 3.1% |

A photo is 85 packets, so most lose one. About one in a hundred loses the repeat too, and then waits for a timer. **No setting of TCP got a hop under 2% over 20 ms,** and a query has two hops. Only repair packets over UDP would, which is a new transport and was not built.

## A fleet
Six frontends with proxies had 900 JPEGs a second on 16 quiet cores, with real decoding and a delay of 8 ms. These are missed % for three seeds.

| | 1% loss | No loss, and all 750 a second on one link |
|---|--:|--:|
| Before, on CUBIC | 66, 65, 65 | 0, 0, 0 |
| Before, on BBR | 0.49, 1.0, 0.10 | |
| One link, asking for BBR | 0.22, 1.1, 0.30 | **0.85, 0.98, 0.48** |
| The same with a least timeout of 8 ms | 0.51, 0.22, 0.20 | |

**Links now ask for BBR where the default is CUBIC or Reno.** The goal is still missed. The short timeout gained nothing that shows, needs Linux 6.15, and would repeat packets whenever a machine pauses, so it was left out.

## BBR's stall
The last column is BBR's probe of the round trip, which allows four packets for 200 ms in each ten seconds. Choosing another control and BBR again starts those ten seconds afresh, so links do that every eight.
On one link with 600 photos a second, p99.9 fell from 186 ms to 26. A fleet with one link and 450 a second missed 3.4% without it and 0.30% with it. Those are single runs on a busy machine, and the table was not run again. What a restart costs on a link that is full was not measured.
