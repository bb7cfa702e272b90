# 642. Tritons behind a balancer served nothing

**How it showed.** With two real Tritons behind a balancer of connections, 11 of 564 queries were answered. Behind a balancer of requests the version never loaded. Both had answered every query before.

**The cause.** [A count that falls](602-weights-that-change-in-a-running-backend.md) was always taken for a load, and it falls whenever the other Triton answers.

**The fix.** After a real load, the count is no higher than the requests that we have had under way, unless the Triton has other clients. A fall that leaves it higher is still taken for a load, but not if there were two more such in the last 3 s. Then the server warns, and has the checks that it has with MLServer. So a Triton that is shared, and loads one model three times in 3 s, can have the third go unseen until a comparison. A probe that meets a load no longer uses up a try.

**The test.** `test_two_tritons_behind_a_balancer_serve` in `tests/test_backends.py` failed without the fix. `every_load_is_seen_however_soon_it_follows_the_last` guards the other side.

**The attack.** Two real servers shared one real Triton, whose weights were replaced under queries. None of 650 answers was wrong. A second attempt made four loads in a row, the last with other weights, and none of 2,227 answers was wrong. Each load took 2 s, so three did not fit into 3 s.
Behind a balancer, a count may be another Triton's than the one that answered, so nothing is left but [the checks that MLServer has](602-weights-that-change-in-a-running-backend.md).
