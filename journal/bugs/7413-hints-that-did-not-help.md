# 7413. Hints that did not help

**Found by** an independent trial as a new user at db498c4a.

| What showed | Cause | Fix |
|---|---|---|
| `deploy` warned of 60 ms, where frontends allowed 200. | It could not see their flag. | A frontend's record has its deadline. |
| `deploy` and `up` sent an int8 bundle to `tune`. | One remedy served all. | It is told only of a longer deadline. |
| `deploy timm/NAME` spoke of bundles. | Any missing path was taken for one. | It offers `hf://`. |
| `up` asked for `--store`, which it lacks. | The store's own hint was passed on. | It names `--state`. |
| `--form embedding` got a hint on labels. | The note ignored the flag. | It is left out. |
| `plan` needed "more than 24" servers, where 11 do. | One unlucky run of the largest fleet ended the search. | Two smaller fleets are tried first. |

Sentences on `plan`, the forms of taggers, `tritonclient`'s priority and deleted photos' lines were false or missing, and are rewritten.

**Test.** The last four in `test_hints.py`, and `one_unlucky_run_of_the_largest_fleet_does_not_end_the_search`.

**Cost.** A policy that meets no target takes `plan` and `tune` up to two more simulations.

**Left.** `status` knows only where a bundle is stored, so it still offers `tune` for an int8 one.
