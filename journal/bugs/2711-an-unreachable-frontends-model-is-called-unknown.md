# 2711. An unreachable frontend's model is called unknown

**Found by** an independent test of [2663](2663-a-frontend-that-was-never-heard.md) at e2504947. Release 0.4 has it too.

**How it showed.** A proxy started while there was no route to the only frontend with a model. It said `unknown_model` to 8 of 8 requests. If the route was lost after the proxy began, it said `unavailable`.

**Cause.** `Driver::silent` leaves out every address whose connection has failed. Only a refused connection shows that no frontend is there.

**Fix.** None was tried.

**Test.** It has none. The scene needs a network namespace with routing rules of its own, for which the tests have no helper.
