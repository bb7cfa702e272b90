# 1116. Rows that waited for their share lost their fence

**How it showed.** An independent check found it while attacking [1098](1098-a-tenants-fence-moved-under-its-request.md). One patient request of harmful rows ended 16 of 16 servers, if its tenant had a `--tenant-share` and another sent batches.

**The cause.** A frontend remembered only the latest request's fence. Rows that had waited came after another's request, and got a new one.

**The fix.** It remembers the latest for each tenant. Several requests at once from one tenant are [still open](543-the-largest-tenants-first-batch.md).

**The test.** `nor_can_its_later_rows_after_anothers_request` in `crates/core/tests/frontend/tenants.rs` failed without the fix.

**The attack.** An independent check's harmful request left at least one server running in five runs of five, on 8 and 16 servers.
