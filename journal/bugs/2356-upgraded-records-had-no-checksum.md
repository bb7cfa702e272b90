# 2356. Upgraded records had no checksum

**How it showed.** An independent test of the operator's tools at 952d516f upgraded a fleet from 0.4 and flipped one bit of a model's record. A version that had been rolled back got all traffic.

**The cause.** A value gained its checksum only with its model's next order, which may never come.

**The fix.** The first frontend by name adds the missing ones, as it starts and after each change. It appends to the stored text, and only if that has not changed, so it gives no order and loses no field.

**The cost.** One frontend has a further watch, and reads the durable keys again after an order, at most every 5 s. A value that is edited by hand gets a checksum too.

**What is left.** In a secured fleet a frontend without the admin token may write only the fences. The upgrade steps say to deploy each model again there. No node can do it without a right that would let it give orders.

**The test.** `test_an_earlier_releases_record_gains_its_checksum_with_no_order`.
