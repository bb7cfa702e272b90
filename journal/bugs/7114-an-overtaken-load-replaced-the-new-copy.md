# 7114. An overtaken load replaced the new copy, and a reload needed the cache

**Found by** an independent test of the fixes in 7101 and 7102.

**How it showed.** A load that `record-answers` had overtaken ended last, and its old scores took the new copy's place for good. It could also set the new answers' precedent, so that every server refused the version. And a server whose cache had been deleted unloaded a model to make room, could not load it again, and exited.

**Cause.** The manager asked only whether a bundle's digest was wanted. A load opened the files by their paths, though the bundle held them open.

**Fix.** A bundle is wanted only with the known answers of its latest load, and any other load reports no findings. A file that has left the cache is read through the descriptor that is held.

**Test.** `an_overtaken_load_leaves_the_later_ones_precedent_alone`, `a_load_that_ends_after_one_for_later_known_answers_is_never_offered` and `a_model_that_made_room_loads_again_though_its_files_have_left_the_cache`.

**Left.** If a model's cached files are damaged when it has made room, the server exits to be restarted.
