# Catching a shift in the inputs

*This entry's `benchmarks/drift.py` is in commit `bdabc1f`.*

## The problem

A parity model is only as good as the images that it was trained on, and a bad reconstruction looks
like a good one. The core rebuilds one member of every second complete group, keeps a running average
of agreement over about 256 checks, and withholds reconstructions below a floor. That had never met a
real fleet, and nothing told the operator when it acted.

## What we measured

`benchmarks/drift.py`: one frontend and ten real servers, policy `coded`, 600 queries/s (one Kestrel
frontend's share) in requests of 12. It sends the demo's test images for 12 s, shifted ones for 12
s, and the first again. Three runs each, with the `parity` code, whose floor is 0.760. The machine
was busy, and in one run the client fell behind, so the counts of queries are steadier than the
times.

| shift | agreement before | after | stopped after | resumed after |
|---|--:|--:|--:|--:|
| noise, sigma 40 | 0.951, 0.946, 0.968 | 0.552, 0.530, 0.582 | **1.8, 2.6, 3.7 s** (1,104 to 1,596 queries) | 2.9, 3.0, 2.6 s |
| inverted | 0.952, 0.965, 0.959 | 0.590, 0.571, 0.607 | **2.3, 2.6, 2.6 s** (1,368 to 1,560 queries) | 2.6, 2.6, 2.5 s |
| turned sideways | 0.958, 0.964, 0.947 | 0.842, 0.813, 0.833 | never: above the floor | |
| half as bright | 0.951, 0.963, 0.954 | 0.935, 0.942, 0.942 | never: above the floor | |

None of the twelve runs withheld anything before its shift, and live agreement was within two points
of the 0.95 measured in training. `tests/test_drift.py` goes on to freeze a server: while withheld,
its queries are refused and none is rebuilt. In `make live`, tick "Shift the inputs" to watch it.

## What we guessed wrong

We first wrote the test with sideways images, expecting the worst. With the `tile` code they came to
0.646 against a floor of 0.649 (one run; noise gave 0.237), so the test passed by luck, and with
`parity` it would have failed. It uses noise now.

Sideways images do cost 13 points, and the floor lets that pass. So `TailcutAgreementFalling` warns
halfway to the floor, at 0.855, which all three of those runs were below.

## What it cannot do

- It reacts after a number of queries, not of seconds. A frontend at 6 queries/s needs minutes.
- It compares with the model, not with the truth. Where both are lost in the same way, it sees nothing.
- Withholding turns reconstructions into refusals, so `missed` rises while it lasts. That is the
  promise ("never a guess"), and `--agreement-floor 0` is there for those who would choose otherwise.
