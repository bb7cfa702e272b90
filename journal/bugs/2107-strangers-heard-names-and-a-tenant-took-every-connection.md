# Strangers heard names, and a tenant took every connection

**Found by** a check of what SECURITY.md admitted at 5ad347da.

**How it showed.** One who played a proxy heard every model's name and versions with no token. One token's idle connections, or open calls, could use up all of them.

**Cause.** The answer to a ping always had the inventory. Memory was shared out by token, but slots and calls were not.

**Fix.** A link hears of models from its first call with a valid token on, before that call's response. The last sixteenth of the slots, and of the calls, is kept from a token that has over a quarter.

**Tests.** `tests/test_tenants_at_the_door.py`.

**Cost.** A lone token has 15,360 connections in place of 16,384. A proxy knows nothing of the models of a frontend to which it has never sent a call.

**What is left.** Made-up tokens can open half of a proxy's spare calls until a frontend refuses them. A new honest token looks the same, and the other half is kept for those that are known.

**A fault of the first fix.** A proxy took the models from its link for small requests alone, which may never carry a token. It then missed a new deadline. It now shows a token again while that link has not been told, and asks whichever has (`test_a_proxy_that_carries_only_large_photos_hears_of_a_new_deadline`).
