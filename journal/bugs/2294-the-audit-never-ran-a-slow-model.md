# The audit never ran a model that takes real time

**Found by** a review of the tests at 5ad347da.

**How it showed.** The audit's servers inject their delays, so no query in it waited at a frontend for a lane, as those of every real model on CPUs do. It sent no background work, and no request for two models. It also excused any `unavailable` that a proxy gave a bad request with a minute to spare.

**Fix.** Three drills, `late_binding`, `background_work` and `two_models`, serve the demo's model with 30 ms of arithmetic added. They judge lateness as the full audit does, and run one at a time after the others. A proxy's `unavailable` for a patient request is now excused only if a frontend had a fault just then, since a proxy passes on that of one that is catching up.

**Test.** `a_damaged_photo_for_which_a_proxy_found_no_frontend_though_all_were_well` plants that refusal.

**Cost.** `make audit` takes about three minutes longer.
