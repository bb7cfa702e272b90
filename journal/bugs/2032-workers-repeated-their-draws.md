# Workers repeated each other's draws

**Found by** a review of the design at `5ad347da`, and then reproduced: 32 samples gave 9 distinct answers.

**Cause.** Each worker was forked with its loader's generators.

**Fix.** The seal already knows which word of a random operator is its generator, so a new worker overwrites it with a number from the kernel. That also parts operators that name a seed. A dropout with no seed uses a generator of the whole process, for which we know no setter, so each worker of a model with a live dropout loads its own copy. Doing that for every random model would cost more, and would leave seeded operators alike.

**Test.** `test_workers_do_not_repeat_each_others_draws`. Two older tests made a fresh copy hang by the draw that it repeated. They are now in `tests/test_fresh_copies.py`, where a library hangs from its second call.

**Cost.** A model with a live dropout takes its memory and its loading time once for each worker, and has no spare worker.
