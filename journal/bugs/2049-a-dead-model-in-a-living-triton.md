# A dead model in a living Triton

**Found by** an independent test of models after `5ad347da`. Once a model's process in Triton had been killed, its server refused everything for good.

**Cause.** Triton still called the model ready, and we uploaded only a model that was missing or wrong.

**Fix.** One that has said 500 to its probes for 2 s is uploaded again, and then every 30 s.

**Test.** `test_a_model_that_is_ready_and_fails_on_everything_is_uploaded_again`. **Cost.** None while it serves.
