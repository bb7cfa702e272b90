# 302. The config file escaped the flags' rules

**How it showed.** An `admin-token` in the file was sent in the clear, and the file's `manual` beat `--hold-s`.

**The cause.** The file's values were made the flags' defaults, to which no rule between flags applies.

**The fix.** They are added to the command line, but for those that a flag or a variable sets or rules out, and it is then parsed as any other.

**The test.** `test_the_file_is_held_to_the_same_rules_as_flags` and `test_a_flag_beats_what_it_rules_out_in_the_file`, in `tests/test_settings.py`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** An independent attempt tried four files on `rollout start`, `status` and `completions`, beside `8b21706`. A token without TLS was refused. A file that sets both `hold-s` and `manual` is now refused too, by name, even if only one is in a table.
