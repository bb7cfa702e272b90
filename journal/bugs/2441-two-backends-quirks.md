# 2441. Triton's refusal was waited for, and MLServer's scalars

**Found by** an independent test of the real backends at `e63038ca`.

| How it showed | Cause | Fix | Test in `tests/test_backends.py` |
|---|---|---|---|
| A version that Triton refused held its rollout for 300 s and 189 uploads, and the reason was lost. Release 0.4 took 4 s. | After a failed load Triton says that it is not ready, which passed for starting. | Triton listens only once it has started, so it is never waited for on that ground. | `test_a_version_that_triton_refuses_…` |
| A model with a scalar output never loaded behind MLServer. | MLServer adds dimensions, and we took them off only down to a declared rank. | A probe's output gives the rank where none is declared. | `test_so_does_one_whose_output_is_a_scalar` |

**Cost.** None on an ordinary query's path.
