# 7102. A model that had fitted could not be loaded again

**Found by** an independent test of servers at db498c4a.

**How it showed.** Under a memory limit, `record-answers` took a model off every server though no bit changed, and a model whose loader was killed never came back. A restart mended both.

**Cause.** A load needs 3.2 times the file. Only a starting server would change the order of its loads to find that room. New answers always meant a second copy, and a failure withdrew the first.

**Fix.** A version that a server held and must load again gets the room that it had: the others are unloaded, it is loaded, and they follow. After a lost loader that happens once three tries have lacked memory. If a second copy does not fit and the first gives the new answers, the first is kept, and its files are verified without being read into memory. A loader now says when it lacks memory, where it gave only words.

**Test.** `test_a_model_whose_loader_is_killed_comes_back_though_it_fits_only_first` and `test_new_known_answers_need_no_room_for_a_second_copy`. Both failed before.

**Cost.** That server's other models pause for one load each. If they then do not fit in ten tries, it exits to be restarted, as a starting server does.
