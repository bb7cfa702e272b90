# 1151. What the last mends cost

`tailcut bench` played four workloads on `8b21706` and on `796acc5`, in turns, on a 32-core AMD EPYC that ran nothing else. So these figures take in [the earlier mends' costs](741-what-the-later-mends-cost.md).
Each cell gives seeds 7401, 7402 and 7403, and then their median in bold. No run had a violation, and `slice` never missed over 0.1%.

| | | missed % | good % | frontend CPU, us a query | server CPU, us a query |
|---|---|---|---|---|---|
| `slice` | before | 0, 0.00069, 0.0007; **0.00069** | 99.995, 99.993, 99.996; **99.995** | 276, 272, 292; **276** | 367, 363, 392; **367** |
|  | after | 0.0031, 0, 0.0007; **0.0007** | 99.993, 99.992, 99.994; **99.993** | 332, 319, 340; **332** | 414, 385, 422; **414** |
| `busy` | before | 0.0013, 0.0039, 0.0033; **0.0033** | 99.993, 99.989, 99.99; **99.99** | 233, 272, 240; **240** | 258, 321, 270; **270** |
|  | after | 0.0019, 0.0052, 0.0039; **0.0039** | 99.992, 99.986, 99.99; **99.99** | 300, 298, 293; **298** | 320, 310, 303; **310** |
| `rack-loss` | before | 0.00087, 0.0012, 0.00087; **0.00087** | 99.995, 99.993, 99.996; **99.995** | 275, 307, 303; **303** | 363, 422, 409; **409** |
|  | after | 0.00052, 0.001, 0.00017; **0.00052** | 99.996, 99.994, 99.996; **99.996** | 330, 333, 356; **333** | 407, 411, 447; **411** |
| `overload` | before | 33.05, 33.31, 33.04; **33.05** | 66.94, 66.69, 66.96; **66.94** | 236, 237, 232; **236** | 277, 278, 273; **277** |
|  | after | 33.1, 33.33, 33.13; **33.13** | 66.9, 66.67, 66.86; **66.9** | 273, 289, 297; **289** | 275, 304, 315; **304** |

**Misses are level, and `slice` is far inside 0.1%. By the medians, a frontend spends 10% to 24% more CPU on a query, and a server 0% to 15% more.** That is about what the earlier mends had cost, 14% to 22% and 2% to 18%.
On every workload, the frontends' three runs after all lie above their three runs before. The servers' runs overlap on every workload, so their figure is less sure.

The machine's CPUs waited 61 s for its host in the second run before, and 26 s in the third run after, where the other four waited 3 to 8 s. All of it is kept.
