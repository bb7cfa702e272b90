# 7303. Two large answers shut a proxy to all

**Found by** an independent test of the clients at db498c4a.

**How it showed.** While one caller read two answers of 43 MiB, a proxy refused every small query.

**Cause.** A response was counted only once it was whole, and was let in if there was room for no bytes. So it could pass the limit itself, and before that it was not counted at all.

**Fix.** A response takes its whole length from its caller's memory when its head comes, under the rule for bodies. One that finds no room is read and dropped, and its caller is refused. So is one whose caller has gone. Responses of up to 2 KiB are always kept, since they may carry a frontend's own refusal.

**Test.** `test_unread_responses_leave_a_proxy_room_for_small_queries`.

**Cost.** The refused answer's work is lost, as it was before. An answer of over three quarters of the proxy's `--max-buffered-mb` is now `too_large`, so a proxy needs the flag that its frontends have. An answer that two frontends send at once counts twice until one has ended.
