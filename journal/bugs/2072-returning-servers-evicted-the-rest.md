# Returning servers evicted the rest

An independent test of the operator's tools cut all servers off from etcd for 50 s, and then let half of them through. The frontend at once forgot the others, which were answering, and refused 251 queries of a model that was placed on them.

Servers that vanish together are kept for an hour, but only while most were missing. Each now keeps its hour. When half are back, the frontend calls the others, and forgets those that are silent.

Test: `when_half_come_back_the_rest_stay_unless_they_are_silent`.

**Cost.** A frontend opens one connection to each server that is still missing. That was not measured.
