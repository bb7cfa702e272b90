# 300. One tenant's photos held up another's

**How it showed.** Batches of padded JPEG headers made another tenant miss 60%. A few PNG bombs had all of another's large photos refused.

**The cause.** A batch's 256 headers were read on the thread that serves queries. All tenants waited in one queue for the memory to decode
into, and one photo could take all of it.

**The fix.** The headers of more than two photos are read on the tenant's own workers. Each tenant waits for its own allowance of memory,
and there is twice that in all, so a fleet with tenants may use 60 MiB more. Two tenants that both fill theirs can still make a third wait
for one photo of each.

**The test.** `test_a_batchs_headers_are_not_read_where_queries_are_served` and `test_one_tenants_photos_leave_another_room_to_decode`. Both
failed without the fix, and the review's two reproductions no longer show the bug.

**The attack.** Three tenants sent photo bombs to a real frontend beside a crowd of connections. Only memory was measured, and that passed 512 MiB ([580](580-connections-held-what-nobody-counted.md)). In a later attempt, one tenant flooded PNGs of 1.3 million empty chunks. All 150 of another's photos were answered, within 28 ms.
