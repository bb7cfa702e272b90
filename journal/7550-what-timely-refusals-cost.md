# 7550. Giving late refusals all of the CPU, and why that was taken back

## The problem
In an overload, once refusals are late and stay so, the gate gives them an eighth of the CPU and spends the rest on answers. An independent review held that this trades the first promise for speed, and advised deleting it (RD2). [We did](7550-no-backoff.patch), so that the oldest request always went first.

## What it cost
`benchmarks/overload.py` offers a frontend of one core a flood for 5 s, and then 10,000 queries a second. These are three runs of each build in turns on a quiet machine, at 25,000, 40,000 and 80,000 a second, with no link-time optimisation.

| | Answers a second in the flood | Refusals in time, a second | Missed of 10,000 in each of the next 3 s | Probes answered, of 1,800 |
|---|--:|--:|--:|--:|
| With the backoff | 0 to 2,982 | 0 to 4 | 3,812 to 7,866 | 584 to 982 |
| Without | 0 | 0 | All | 0 to 64 |
| Without, and accepting connections at once in a crowd (two runs) | 0 | 0 | All | 0 to 33 |

An independent test then used clients that each wait for their response, on a busy machine:

| Connections | Answers a second: with, without | Late refusals a second: with, without |
|--:|--:|--:|
| 1,000 | 5,213; 1,970 to 3,812 | 21; 0 to 5 |
| 3,000 | 5,507; 0 to 53 | 9,308; over 35,000 |
| 6,000 | 6,064; 0 | 3,987; over 35,000 |

## The decision
**The backoff stays.** It does not buy answers with late refusals. When more requests are open than can be refused in one deadline, every refusal frees a client to ask again, so in order of arrival all responses are late, for as long as the clients go on. Holding the oldest back is the only brake that HTTP/1 has, and it made a quarter to a ninth as many refusals late. While refusals can be in time, they already get all of the CPU that they need.

What it does cost is how late a refusal is: up to eight times the 35 to 67 µs for each open request. `test_an_overloaded_frontend_refuses_in_time` stays an expected failure.

## Wrong guesses
- Our unit test's clients had no memory, so its model showed only the bound on lateness that we wanted.
- We thought that the pause in accepting connections caused [4703](bugs/4703-a-flooded-frontend-answers-little.md). Without the backoff, dropping it changed nothing, and it was not tried with the backoff. **That bug is still open,** and we do not know why a frontend that can refuse 35,000 requests a second had not caught up 3 s after that flood.
