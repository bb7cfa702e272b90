# 820. One tenant's crowd closed another's few connections first

**How it showed.** One tenant had 50 idle gRPC connections, and another opened thousands. When [the memory](580-connections-held-what-nobody-counted.md) ran out, the 50 were the first to be closed.

**The cause.** Of idle connections that weigh about the same, the oldest went first, whoever's they were.

**The fix.** Each token has an equal share of what connections may hold, and those of a token beyond its share go first. Requests under way still go last, so a tenant that keeps thousands busy can still close others' idle ones.

Large bodies and photos still close the idle connections of a tenant that has thousands. To refuse the photos instead would let idle connections keep every large photo out for ten minutes, and a fixed part for each [took 622 MiB](580-connections-held-what-nobody-counted.md).

**The test.** `test_one_tenants_crowd_does_not_close_anothers_few_idle_connections` in `tests/test_crowds.py` failed without the fix.
`test_one_tenants_large_uploads_do_not_close_anothers_thousands_of_connections` is expected to fail.

**The attack.** At a real frontend one tenant opened 12,000 gRPC connections, each with half a message, and then again each with a call that waited for frozen servers. About 5,600 of its own were closed, and none of another tenant's 50 idle ones. Beside the first crowd, the other's requests were all answered.
