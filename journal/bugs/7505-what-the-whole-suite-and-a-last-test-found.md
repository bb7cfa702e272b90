# 7505. What the whole suite and a test of the photos' fixes found

All of these came with fixes from 7000 on, and were never released.

**Found by** an independent test of the photos' fixes at `521d2efd`:

| Bug | Cause | Fix, and its test |
|---|---|---|
| A PNG with zeros in the keyword of the text that turns it was answered on its side | A stale checksum was allowed unless the keyword looked like a harmful one. | It is allowed only for the standard's own keywords and ImageMagick's dates. `test_no_run_of_zeros_hides_the_keyword_of_the_text_that_turns_a_png` |
| A JPEG with a cut EXIF table was not turned as its XMP says | A cut table was taken if it asked for no turn. | It is refused if either asks for one. `test_an_odd_exif_is_no_fault_if_it_has_one_meaning` |
| An arithmetic JPEG with two or three bytes of padding is refused, as it was not before | [7409](7409-sound-photos-were-refused.md) allows no unread byte, since damaged files got through. | **Open,** with no expected failure. |

**Found by** the whole suite:

| Test | Cause | Fix |
|---|---|---|
| Two of disputes, now and then | The relay that makes a server wrong did not know a full server's longer report, so it let right outputs through, and that server outvoted itself. | It reads the new field. The product was right. |
| `test_a_proxy_shakes_hands_with_frontends_on_another_thread`, now and then | The runtime's worker could go to the spare thread, and so lose its name. | The spare one starts once the worker runs. |
| Two of `test_label_columns.py` | `train` read a column as strictly as for CLIP, though its model's classes are counted later. | An ONNX file's labels are read as before. Those of a model that `train` exports still need a heading. |
| `test_no_deploy_is_confirmed_into_another_bucket_of_the_same_name` | An earlier error had taken the place of one that named the `AWS_*` variables. | It names them too. |
| `test_a_bundle_out_of_reach_costs_only_its_own_model` | [7224](7224-an-outage-passed-for-lost-answers.md) needs `--refill` for a lost place, and [7108](7108-a-rolling-update-outran-a-slow-fetch.md) waits a second for a fetch. | **The test was changed:** it passes that flag, and waits for readiness where it asked at once. Nobody else has checked that. |
