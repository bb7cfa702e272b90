# A restore left `/classify` with a later model

An independent test of restores at 5ad347da found running frontends answering `/classify` from a model that the restored store lacked, or refusing it. That model kept its rank from the lost history.

A model of which the same store has no trace now takes no part in choosing the oldest. It still answers by name. Test: `test_classify_leaves_a_model_that_came_after_the_backup`.

**Cost.** None, since only the choice of the oldest model changed.
