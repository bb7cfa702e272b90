# 2363. The changed tests, checked again

An independent check read every test that was changed or deleted from 952d516f to 6c9beb74. It ran none.

**Looser with no good reason.** It found six. The flood's excuse was narrowed ([2350](2350-one-slow-job-cost-a-tenant-its-protection.md)), and then accepted. Journal 2380 restored four, and nobody has checked that independently. The sixth had dropped an assertion, which is now `test_another_environment_gives_another_job`.

**Looser for a reason.** These are no longer guarded:
- A flood's misses at the frontend, during a pause of 300 ms of any one core.
- A 500 ms model that is measured at 556 to 896 ms, in `tests/test_photo_deadlines.py`.
- The CPU answering an input on which a backend always fails.
- Answers from an int8 model whose kind of processor is lost.
- Peers of release 0.3. What it stored is still tested. `revival.rs`, `unbound_frontends` and `warnings::too_old` have lost their tests, and should go or get new ones.
