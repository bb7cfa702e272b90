# 1301. The survey dropped the misses

**How it showed.** `tailcut survey` read a balancer's log in which many requests had timed out or been retried, and said that none missed.

**The cause.** A line that named no server, or several, says nothing of one server's times, so it was left out. But those lines are the misses: Envoy names no server for a request that got no response, and nginx names two for a retry.

**The rule.** Every request that was not the client's own mistake counts in today's figure. Only the forecast, which replays each server's times, leaves out what it cannot attribute.

We could have guessed which server stalled, from the first of several names. But the time is then that of all the tries, so the stall's length would be invented. Instead the report warns of such lines,
and gives no advice if they alone exceed the target. A byte-order mark and a server named by a number are now read too. `tests/test_survey.py` has the case.
