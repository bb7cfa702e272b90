# 7500. Orders failed on other kinds of S3, and with a thousand versions

**Found by** independent tests of outside services and of the operator's tools at `db498c4a`, against mocks. No real store of these kinds has been tried.

| The store | Cause | Fix |
|---|---|---|
| Matches only an ETag without quotes, as many releases of Ceph do | Every 412 was taken for a lost race. | It is one only if the file has changed. Otherwise the write is tried with the bare tag, and never with no condition. |
| Refuses conditions with the status 400 | We knew only the text "501 Not Implemented". | S3's code `NotImplemented` counts too. |
| Takes one write a second for each name | The library's three retries end within 0.7 s. | A small file's write is tried five times, half a second apart, after a 429. |
| Holds a thousand versions | `deploy` looked for all at once, each with a client of its own. | It uses one client and 32 reads at a time. In a folder it uses one thread. |

Longer retries in the library would have mended the third, but would make every outage of the store several times as slow to show. Sending the bare tag straight after a 412 would save a read, but a store that ignores a malformed condition would then overwrite the winner's order.

**Tests.** `tests/test_s3_kinds.py`. All five fail without the fixes.

**Cost.** A lost race takes one more read. An order on a throttled store takes a few seconds, and a rollback there may say that it is not yet durable, since it waits only 2 s.
