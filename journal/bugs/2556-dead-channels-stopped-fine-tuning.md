# Dead channels stopped fine-tuning

**Found by** `test_a_resumed_run_keeps_its_choice_of_stem`, which failed once at f207bec9.

**How it showed.** `train` said that the parity model could not be fine-tuned, as `linalg.eigh` had not converged.

**Cause.** The optimiser takes the eigenvectors of its first gradient's moments. If most of a layer's inputs are dead, that matrix is nearly all zeros, and in single precision the routine fails or gives NaN. It did so for 311 of 600 such matrices that we made.

**Fix.** That one step uses double precision, in which none of the 600 failed.

**Test.** `test_a_layer_learns_though_most_of_its_inputs_are_dead` failed without the fix.

**Cost.** It runs once for each layer in a training run, and was not timed.
