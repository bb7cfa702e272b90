# 7304. Albums escaped the guards that batches have

**Found by** independent tests of the clients, and of clients' records, at db498c4a.

**Cause.** Each photo was a request of its own, and nothing bounded them together. [7301](../7301-an-album-is-bounded-as-a-whole.md) has the design.

| How it showed | Fix | Now | Test |
|---|---|---|---|
| One patient album had 151 of 160 live photos refused | An album has only as many photos in a decoding queue as that has threads | 0 of 160 | `test_other_photos_do_not_wait_for_all_of_a_patient_albums` |
| Eight albums took 1,585 MiB, and 6 of 16 got no response | Its answers are reserved at once, and counted until they are written | 144 MiB, and each is told `too_large` | `test_an_album_whose_answers_cannot_fit_is_told_how_many_would` |
| An idle fleet refused 68 of 256 background photos on every try, and `tag` with three models was refused | A file counts once for all models, and decoded photos wait for each other's room | None | `test_no_photo_of_an_album_is_refused_for_the_others` |
| An album that asked for all labels made another tenant miss 24% | Labels count as Triton's classes do, so a long response is written on a worker | 0% | The second test, with `top` |
| An album was given up 1,030 ms before a deadline of 30 s | The margin for partial answers and the core's come to 100 ms at most | It is answered | `writing.rs` |

Background work that is refused for its memory now has the cause `client`, since a backfill sends until it hears that (`test_background_work_beyond_its_memory_is_put_down_to_its_client`).

**Cost.** An album whose answers do not fit is refused whole, with no `photos`. 7301 has the times.

**Left.** A tagger's tags are not in the estimate of its response, though they are counted once it is written.
