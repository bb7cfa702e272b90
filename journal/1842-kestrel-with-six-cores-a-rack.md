# 1842. Kestrel at full size, with six cores a rack

This is the page as it stood after [1730](1730-workers-and-our-kernels-on-real-machines.md). [benchmarks/kestrel.md](../benchmarks/kestrel.md) has the present figures.

Kestrel is a photo app that wants 99.9% of 120,000 queries a second answered within 60 ms. **On shared virtual machines that lost about a fifth of their CPU time, tailcut missed 8% to 19%.** It missed its goal of 0.5% for real photos too.

Each run lasts 60 s after 5 s of warm-up. Release 0.4 (`97fa0b09`) ran in turns with 0.3 (`7f21f53`). Every answer was checked, and none broke a promise. [The rows](data/1842-kestrel.jsonl) have each machine's figures.

Figures are percentages unless a unit is given. **Missed** queries had no answer in time, and **good** ones had the model's own label in time. The **floor** is the misses that the clients' own pauses explain.
**Stolen** is the CPU time that the median and the worst machine lost to neighbours.

## 120,000 queries a second
`kestrel` has 200 frontends, and 750 servers that stall, slow down and crash. A small model really runs, and an injected 32 ms stands in for a bigger one.

| Seed | Release | Missed | Floor | Good | Rebuilt | Servers' CPU, us a query | Stolen: frontends | racks |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 21871 | 0.4 | **9.9** | 3.1 | 90.0 | 1.5 | 673 | 23, 46 | 14, 62 |
| | 0.3 | 25 | 7.3 | 74.7 | 1.9 | 386 | 16, 49 | 22, 63 |
| 21872 | 0.4 | **8.4** | 0.48 | 91.5 | 2.2 | 748 | 20, 36 | 12, 60 |
| | 0.3 | 7.5 | 0.45 | 92.5 | 3.1 | 404 | 14, 31 | 19, 64 |
| 21873 | 0.4 | **19** | 3.4 | 81.1 | 1.6 | 721 | 24, 43 | 8, 60 |
| | 0.3 | 12 | 3.0 | 87.8 | 2.0 | 400 | 22, 40 | 17, 47 |

- **Release 0.4 missed more than 0.3 in two pairs of three.** The noise changed too much between runs to rank them.
- **With so small a model, worker processes take servers 1.8 times the CPU.** The racks were about 79% busy, against 62%. Frontends took 220 to 240 us a query, against 270 to 320.
- **Give frontends CPU that they can count on,** since a stock client cannot leave a starved one in time. Frontend machines that lost under a tenth missed 1.5%, and those that lost over a fifth missed 18%.
- **No good input was quarantined,** even in the warm-up. Release 0.3 refused 5,700 to 11,300 a run that way.

The main [causes](../docs/monitoring.md#what-is-wrong-and-what-to-do) were `slow_model`, which includes a slow network, `frontend_pause` and `client`. A fifth to a half of the misses were late responses, and not refusals in time.

## JPEGs and a real model
Twelve frontends decode JPEGs for 120 one-lane servers of EfficientNet-Lite2, each frozen 1% of the time. With the stolen time, a job held its lane for about 34 ms under 0.4.
**So the three loads are about 120%, 95% and 80% of what these servers could do.** Each was played once.

| Load, seed | Release | Missed | Floor | Good | Rebuilt | CPU, ms a job | kB a query | Stolen: frontends | racks |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,200 a second in 60 ms, 17301 | 0.4 | **40** | 0.29 | 59.7 | 2.7 | 28 | 180 | 15, 31 | 8, 39 |
| | 0.3 | 60 | 0.68 | 39.6 | 1.4 | 36 | 398 | 15, 29 | 5, 41 |
| 3,400 in 70 ms, 17304 | 0.4 | **21** | 0.11 | 78.3 | 3.6 | 29 | 217 | 12, 27 | 9, 45 |
| | 0.3 | 40 | 0.43 | 59.6 | 2.2 | 36 | 436 | 9, 32 | 6, 40 |
| 2,750 in 88 ms, 17305 | 0.4 | **2.6** | 0.64 | 97.3 | 2.3 | 28 | 263 | 8, 42 | 8, 51 |
| | 0.3 | 11 | 1.5 | 89.0 | 3.6 | 33 | 375 | 7, 48 | 4, 55 |

- At 2,750 a second, one starved frontend had three quarters of the misses. Those that lost under a tenth of their CPU missed 0.34%, against 3.1% under 0.3.
- **Overload costs far more than the excess** when a job takes half the deadline. At the two higher loads, nearly all misses were `no_room` and `server_queue`.

## Limits
- This release has not run at full size on quiet machines, or on any that can carry 4,200 photos a second. [A commit without worker processes](1731-kestrel-before-workers.md) and release 0.3 both missed far less of `kestrel` on quieter ones.
- There was no TLS, and inputs were repeated, which is kinder than real uploads. Clients ran on their frontends' machines. The uncounted warm-up of `kestrel` missed 17% to 34%.
- Only release 0.3 was run behind proxies, on other machines, where it missed 2.1% to 5.8%, and over 95% once the network was full. It missed 1.4% to 3.1% of `kestrel-busy`.
- The machines were AMD EPYCs with AVX-512, whose speeds vary between machines and runs. Their network is a tunnel that uses their own cores, with a round trip of 2 ms at best.
