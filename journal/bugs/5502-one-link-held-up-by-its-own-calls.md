# 5502. A proxy's one link was held up by its own calls

**Found by** an independent test of the clients and connectors at `bcf0bbb2`. The first three came with [one link to each frontend](../4051-one-link.md), and were never released.

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| Beside 7,000 patient calls, 85 of 85 live queries missed. | The frontend stopped reading a link that had 4,096 calls open. | Only unwritten frames stop the reader. Open calls are bounded by the process's own limit, which refuses. | 0 of 90 missed. |
| After SIGTERM, a small query that overtook an upload got that refused 20 s later. | The drain took every place, so the reader waited for one, while the upload waited for the reader. | A stopping frontend refuses new calls as `unavailable`, and reads on. | The upload is answered, and the frontend ends after 4.2 s in place of 19. |
| A photo with 40 s left was refused as "held up", while other uploads kept overtaking it. | Each body had to make progress of its own. | A relayed body has stalled only if all bodies on its link have. | It is answered at 47 s of its 60. |
| After a burst of long answers on a narrow path, 107 of 107 small queries missed for 3 s. | Answers whose deadline had passed were still sent, and first. Release 0.6 does that too. | They are dropped or abandoned. | 0 of 86 missed. |

The rule is that nothing on a shared link may wait for another call's work.

**Tests.** `tests/test_relay_reading.py`, and `a_long_response_is_not_sent_after_its_deadline`.

**Cost.** One link can now hold all of its token's open calls, where it held 4,096. The overtaken photo waits until its turn comes, where 0.6 gave it a connection of its own and answered in 2.5 s.
