# 3581. A model that is steep on other inputs than the probes

**The problem.** A smooth model is held to 1e-4 on the probes. The demo's network, with a gain of up to 800 that only dark images switch on, passes on SSE and AVX2, and then gives answers 5.5e-3 apart. It is an expected failure in `test_mixed_processors.py`.
We expected a fence too. Four AVX2 servers and one with SSE answered 4,000 such rows and none was fenced, since a spot check allows 1e-5 of the largest score. A second model magnified only its rounding error, so its scores stayed small, and the sound SSE machine was fenced within 400 rows.

**No check at a load can end it.** A load sees finitely many inputs. For any such set, a few continuous operators make a gate that is zero on all of them, so the model gives the same outputs there as one without the steep part. Only a rule that ignores the probes is complete: all servers compute as one processor.

**What that costs** an AVX-512 machine that computes as AVX2, from [this script](3581-cost.py). Each figure is the ratio of thread times in six pairs of runs, on a crowded Zen 4. That processor splits its 512-bit vectors in two, so others may lose more.

| Model, in floats | Median | Range | Scores on 8 photos |
|---|--:|--:|---|
| ResNet-50, random weights | 1.24 | 1.05 to 1.96 | 1e-5 apart |
| EfficientNet-Lite2 | 1.13 | 0.83 to 1.37 | The same bits |
| A vision transformer of 346 MB | 1.06 | 0.93 to 1.32 | 4e-6 apart |

| Option | Why not |
|---|---|
| All servers always compute as the oldest | All three pay in a mixed fleet, though they were well within 1e-4. An older server that joins later must stay out or make all others reload, and x86 and Arm could share no model. |
| Give the known answers' bits wherever a server can | Lite2 pays nothing, and the other two pay for nothing. They pay in a uniform fleet too, if an older machine deployed them. It does not help a server that is older than the recorder, or a model whose gate hides its bits. |
| Run a disputed input as the other processor, and then hold the version to its bits | The answers before that check stay wrong, and the first model above causes no dispute. An older server in the minority cannot compute as the newer ones, so the majority would need a new message. To skip that proof would let one faulty machine pause and slow a whole mixed fleet. |

Only the costs were measured, and none of the three was built. The first is the only one that ends the fault, and it would have to be asked for, as `configure --place-on` with one kind of processor already does.
