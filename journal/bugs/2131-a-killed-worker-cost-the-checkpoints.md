# A killed worker cost all that `train` had learned

Found by an independent test of `train` at 5ad347da. After a SIGTERM to the process group, or one killed worker, it published the unlearned parity model, deleted its checkpoints and exited 0. Any exception passed for a graph that cannot be tuned.

A broken pool, a lack of memory or an error of the system now ends the run with an error, and a broken pool saves its step first. If fine-tuning fails in any other way, the checkpoints are kept. Test: `test_a_killed_worker_ends_the_run_and_the_next_one_carries_on`.
