# 2004. Two kinds of processor both said `exact`

**Found by** a review of what [1220](../1220-known-answers.md) left open. In int8, sound AVX2 servers are 0.10 to 0.18 from VNNI ones, and classes are never compared. With two SSE servers and one AVX2, ten equal requests got ten different answers.

**Cause.** Nothing chose one arithmetic for a version.

**Options.**

| Option | Why not, or why |
|---|---|
| Hold every server to the known answers within 1e-4 | A fleet of one kind, deployed from a laptop of another, would stop at its upgrade. |
| Compare classes in spot checks | Wrong answers leave until the check, and a sound server looks faulty. |
| One numeric class for each version | A new release, runtime or C library is a new class, so a rolling upgrade would lose half of the fleet. |
| **One kind of processor for each version in 8 or 16 bits** | Chosen. Members already state theirs, so every frontend picks the commonest with no new message. |

A kind is the architecture, AVX2, VNNI and the execution provider. A server with `--tolerance` always serves.

The first attempt listed only the barred pairs of server and bundle. A new frontend then used every kind for 0.2 s, until its ring knew the bundle. Now the fleet's rarer kinds are kept from any bundle that the ring does not know.

The second counted dead members too. An independent test killed the commonest kind, and every query was refused for 41 s with a sound server idle. Now kinds are ranked, and a frontend takes the first that it can use.

**Test.** `tests/test_mixed_processors.py`.

**Cost.** A mixed fleet loses its rarer kinds for such a model. Its scores change if another kind becomes the commonest or stands in for it, and each cell of a split fleet chooses for itself. Servers of 0.3 state no kind, and all serve.
