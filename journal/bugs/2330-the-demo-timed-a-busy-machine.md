# The demo timed a busy machine

Found by one run of `make demo` at 5ad347da. It timed a model of 46 ms at 555, set its load and deadline by that, and so showed no misses under any policy. It had measured for one second, by the wall clock alone.

It now measures again, up to eight times, while an inference takes over 1.5 times its CPU time. If the machine stays busy it says so, and takes the least. That costs up to seven more measurements on a busy machine, and nothing on an idle one. The test, `a_model_that_waited_for_a_core_is_timed_again`, is of that rule with given times. We did not repeat the run that showed it.
