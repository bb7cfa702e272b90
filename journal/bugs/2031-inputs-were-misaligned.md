# Inputs were misaligned

**Found by** an independent test of models at `5ad347da`. A quantised model that standardises its input was up to 0.14 from itself run directly, on 8 photos of 80.

**Cause.** ONNX Runtime sums floats in an order that depends on their address. Our allocator's header put a tensor made from pixels eight bytes past a boundary.

**Fix.** A tensor of floats that is not on a 64-byte boundary is copied to one. Servers declare a new numeric class, so that no frontend compares them with the release's.

Stored known answers hold the old bits. One option was to treat them as another class's, but that holds a faulty machine only to a loose bound, and can still refuse a sound one. So known answers are now defined on shifted inputs. `deploy` records them so, and a server whose aligned outputs miss them runs the probes again, shifted. Either release is held to the very bits of the other's.

**Tests.** The two on a model that sums its input, in `tests/test_kept_answers.py`. One replaces servers in turn, in both directions.

**Cost.** One copy of the input for each job, which is timed in entry 2034. A model that can tell runs its probes twice as it loads.
