# 5417. `eval` took months for classes

**Found by.** An independent trial as a new user at db498c4a.

**How it showed.** With photos in `01` to `12`, a sound model was right 0.0% of the time.

**The cause.** Folders with numbers were taken as certain.

**The fix.** They count only if the model agrees with them at least halfway between chance and always. The stricter rule for folders in alphabetical order, a majority in each, would drop a model that is weak on one class.

**The test.** `numbered_folders_are_classes_only_if_the_model_bears_them_out`.

**The cost.** A very poor model gets no accuracy from numbered folders.
