# 7505. What the whole suite and two more tests of the fixes found

**Found by** an independent test of the photos' fixes at `521d2efd`:

| Bug | Cause | Fix, and its test |
|---|---|---|
| A PNG with zeros in the keyword of the text that turns it was answered on its side | A stale checksum was allowed unless the keyword looked like a harmful one. | It is allowed only for the standard's own keywords and ImageMagick's dates. `test_no_run_of_zeros_hides_the_keyword_of_the_text_that_turns_a_png` |
| A JPEG with a cut EXIF table was not turned as its XMP says | A cut table was taken if it asked for no turn. | It is refused if either asks for one. `test_an_odd_exif_is_no_fault_if_it_has_one_meaning` |
| Jitter of 10 ms had half of a backfill refused behind a proxy | [7403](7403-a-backfill-held-up-live-queries-in-the-network.md)'s pace took any trip of 5 ms over the quickest for a queue. | It allows for the spread of twelve trips with the least window, which delays a link's first patient bytes by six round trips. With trips of 40 ms, the first photos of 1 MB then took up to 1 s, and the median 59 ms. `jitter_is_not_taken_for_a_queue` |
| After a wipe, `deploy` gave a version without answers some, and other scores | [7503](7503-deploying-again-recorded-answers-unasked.md) went by the blank etcd. | It looks again if it meets an entry that it had not seen. `test_having_none_outlasts_a_wipe_too` |
| `deploy runs` served an old export in `runs/20270110` | Weights were looked for only in the path given. | It is refused. `test_a_numbered_folder_is_not_taken_for_something_else` |
| A total became one of CLIP's labels | Only the last row was looked at, and not for `Totals`. | The first is too. **A repeated heading still becomes a label.** |
| A version of 0.6 with no known answers changes its scores if etcd is wiped just before the upgrade | Its precedent has no second copy yet. | **Open,** with no expected failure. |
| An arithmetic JPEG with two or three bytes of padding is refused, as it was not before | [7409](7409-sound-photos-were-refused.md) allows no unread byte, since damaged files got through. | **Open,** with no expected failure. |

**Found by** an independent test of the scheduler's fixes at `521d2efd`:

| Bug | Cause | Fix, and its test |
|---|---|---|
| Eight patient tenants had 7% to 16% of a live one's queries refused, with room for all | Since [7000](../7000-whoever-holds-most-gives-way.md), a patient query displaced others after half of its time. | It does so only in a surge or once it also has under a second left. With 250 ms, a small patient tenant missed 1% beside a flood. The reproduction then refused none. **No test of ours shows it.** |
| A tenant that is busy on one model's servers is shut out of another's small pool | A tenant's size counts the lanes of all servers. 0.6 has it too. | **Open,** and not tried. A size for each set of servers should do. |
| In a long pause of all servers, patient queries beyond 256 a lane are refused at once | The backlog is bounded. 0.6 has it too. | **Open,** and not tried. |

That test also found that `tenants.rs` had come to bound only a mean over seeds. `the_bounds_hold_in_a_single_run_too` has the earlier bounds again.

**Found by** the whole suite:

| Test | Cause | Fix |
|---|---|---|
| Two of disputes, now and then | The relay that makes a server wrong did not know a full server's longer report, so it let right outputs through, and that server outvoted itself. | It reads the new field. The product was right. |
| `test_a_proxy_shakes_hands_with_frontends_on_another_thread`, now and then | The runtime's worker could go to the spare thread, and so lose its name. | The spare one starts once the worker runs. |
| Two of `test_label_columns.py` | `train` read a column as strictly as for CLIP, though its model's classes are counted later. | An ONNX file's labels are read as before. Those of a model that `train` exports still need a heading. |
| `test_no_deploy_is_confirmed_into_another_bucket_of_the_same_name` | An earlier error had taken the place of one that named the `AWS_*` variables. | It names them too. |
| `test_a_bundle_out_of_reach_costs_only_its_own_model` | [7224](7224-an-outage-passed-for-lost-answers.md) needs `--refill` for a lost place, and [7108](7108-a-rolling-update-outran-a-slow-fetch.md) waits a second for a fetch. | **The test was changed:** it passes that flag, and waits for readiness where it asked at once. Nobody else has checked that. |
