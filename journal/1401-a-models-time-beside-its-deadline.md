# 1401. A model's time beside its deadline

ResNet-50 in floats missed 98% at 60 ms, and only `plan` pointed to int8. It assumed 0.5 of the time where the bundle had measured 0.31, and so asked for 7 servers, not 3.

One rule now serves `train`, `up`, `deploy` and `status`. A model fits if it can run twice within the deadline. If it does not and int8 would, the remedy is int8, which also saves
servers. Otherwise it is a deadline of four inferences. Naming both, as `up` did, sent people to quantise models that were in int8 already.

`deploy` takes the median of the runs that it already makes for the known answers, in their child process. Timing the model in its own process would have exposed it to a model that
crashes. `status` takes the frontends' medians. The servers' histogram was not used, since it mixes models and parity queries.

The time in int8 needs no new field: a parity model of the model's own weights in int8 has a size for one whole photo. Stored bundles therefore give it too.
