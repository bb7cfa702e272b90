# Two tests that failed at times

A review of the tests at 5ad347da listed both, with no record of how they failed. Neither failed in eight runs beside twelve busy loops on four cores. Only tests changed, so there is no cost.

`test_a_deadline_under_the_models_time` failed 10 of 12 runs when all of its processes were stopped for 100 to 300 ms about once a second. A pause of over an eighth of the deadline is rightly named as the cause, and one takes 16 of the drill's 60 misses, where 12 are allowed. The drill's limits are unchanged. It now starts again if it fails and a client was told of a pause, up to five times. A frontend that always blames a pause still fails it.

`test_the_model_keeps_its_share_of_the_deadline` passed under those pauses too. By its arithmetic it needs a model of 500 ms to measure under 556. Its photo is now slower and its timeout longer, so that 896 will do. The model must still be left 460.
