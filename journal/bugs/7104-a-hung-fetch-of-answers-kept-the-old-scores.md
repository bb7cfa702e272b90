# 7104. A server whose fetch of new known answers hung kept the old scores

**Found by** an independent test of the operator's tools at ed0c19fc, with a fetch that failed. [7502](7502-old-scores-came-back.md) mended that, and left one that hangs.

**Cause.** A server dropped its copy only once the fetch had ended.

**Fix.** It also does if that takes over 4 s.

**Test.** `the_host_hears_of_new_known_answers_whose_fetch_hangs`.

**Cost.** A server with so slow a bundle store pauses the version for one load, even if no score changes.
