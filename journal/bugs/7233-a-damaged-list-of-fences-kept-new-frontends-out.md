# 7233. A damaged list of fences kept new frontends out

**Found by** a review of the manual's known limits.

**How it showed.** No frontend could start until an operator had repaired the list, though running ones had all of it.

**Cause.** They wrote back a list that was lost, and not one that was damaged.

**Fix.** A frontend that has read the list writes it over a damaged one.

**Test.** `test_a_running_frontend_mends_a_damaged_list_of_fences_and_no_new_one_starts_on_it`. Two tests that damaged the list beside a running frontend now stop that frontend first.

**Left.** With no frontend running, new ones wait, since to guess the list would put a wrong machine back in service. The bundle store's copy may lack the latest fence.
