# 7402. The Python client lost a whole album for one late photo

**Found by** an independent test of the clients at db498c4a.

**How it showed.** With 120 photos in 14 MiB and 120 ms, the client raised `Refused` in 20 calls of 20. Plain HTTP got the photos that were ready.

**Cause.** The client worked out `timeout`, and then hashed and joined the body. The proxy counts from the first byte, so its partial answer came after the client had given up. A large batch with `allow_partial` had the same fault.

**Fix.** An upload's `timeout` is worked out after its digest, and a large request leaves in parts with no copy. A batch's `timeout` is inside what the digest covers, so it leaves out the hashing, which a sample of 16 KiB foretells.

**Test.** `test_a_requests_timeout_leaves_out_the_time_that_it_took_to_encode`.

**Cost.** A batch of over 512 KiB hashes up to a tenth more.

**A second cause.** That alone left 12 albums of 20 lost on a busy machine. The frontend keeps a 32nd of the time for its response, and the client had no time left to read it. A request of several parts now keeps 2 ms and 0.1 ms for each part, or an eighth of its time if that is less. Its late photos are refused that much sooner. The test is `test_an_album_leaves_time_to_read_the_photos_that_were_ready`.
