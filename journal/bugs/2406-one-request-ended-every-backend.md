# 2406. One request ended every backend

**Found by** an independent test of the core at e63038ca, in two ways.

**After a rolling restart,** one batch ended 8 of 8. A tenant's choice of servers to keep back stood for 50 s, though they had gone, and a request kept none of its own while that list was not empty. Now only servers that still serve count, for both.

**One photo for two models** ended 5 of 5. Each part was a lone query with three jobs of its own. Now the parts are one request, and keep back the same backend.

**Tests.** `nor_do_they_after_the_servers_have_been_replaced` and `test_nor_does_one_photo_for_two_models`.

**Cost.** The input of each part of such a request is hashed, as a batch's rows are.
