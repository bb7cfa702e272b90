# 2439. A soak under freezes

**Seen** once each: a server that was still out 25 s after its second flipped bit ([1420](../1420-the-later-changes-checked.md)), and frozen nodes that ended ([2051](2051-servers-that-ended.md)).

**The attempt.** [This script](../2439-soak.py) ran twelve servers and three frontends on etcd and three cores, for ten minutes. It froze whole nodes, their main processes, loaders or workers 1,195 times, for 20 ms to 25 s, and flipped a bit in each server up to twice.

**The server that stayed out** showed eight times, for 60 to 87 s with its freezes. Seven times a probe had found both flips, and the server waited the documented minute. The eighth's log names a checksum first, so we only infer the same. Where a checksum found one of the two, three servers were back in a second. All returned by themselves, and none of 20,508 answers was wrong.

**Fix.** Nothing had said that the server was waiting. Its log and `status` now do, as `test_a_backend_that_is_wrong_a_second_time_…` checks.

**No node ended.** One loader did and was replaced, as happens if it is frozen for 10 s while a worker is wanted. So 2051's orphaned process group is still the only cause that we know.
