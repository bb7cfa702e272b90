# 7004. One crash left an input one server

**Found by** an independent test of the known issues at db498c4a.

**How it showed.** In a fleet with backends, a good input had no second server for five minutes after one chance crash of a worker, however often it was answered.

**Cause.** The crash keeps the input on CPUs, and only a backend's answer cleared it.

**Fix.** After one crash, a CPU's answer gives the input its three jobs back. It stays off the backends, and the crash still counts towards a quarantine.

**Test.** `an_input_that_crashed_one_worker_has_a_second_server_again_once_a_cpu_has_answered_it`.

**Cost.** An input that crashes only now and then can crash a second and a third worker with one query.

**Left.** Each frontend needs an answer of its own first.
