# Training deleted another run's checkpoint

Found by reading the code. A finished run deleted every checkpoint in `--out`, even one that it had never opened. It now deletes only those that it began or resumed, and refuses a drafts folder that is a link. The other writes of training and export go to temporary folders or to names that nothing has. Test: `test_another_runs_checkpoint_is_kept`.

It costs only the disk that another run's checkpoints keep.
