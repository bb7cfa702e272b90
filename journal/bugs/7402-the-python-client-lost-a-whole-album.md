# 7402. The Python client lost a whole album for one late photo

**Found by** an independent test of the clients at db498c4a.

**How it showed.** With 120 photos in 14 MiB and 120 ms, the client raised `Refused` in 20 calls of 20. Plain HTTP got the photos that were ready.

**Cause.** The client worked out `timeout`, and then hashed and joined the body. The proxy counts from the first byte, so its partial answer came after the client had given up. A large batch with `allow_partial` had the same fault.

**Fix.** An upload's `timeout` is worked out after its digest, and a large request leaves in parts with no copy. A batch's `timeout` is inside what the digest covers, so it leaves out the hashing, which a sample of 16 KiB foretells.

**Test.** `test_a_requests_timeout_leaves_out_the_time_that_it_took_to_encode`.

**Cost.** A batch of over 512 KiB hashes up to a tenth more.
