# 7405. Demand read low on a full fleet

**Found by** a review of what the documents admitted at db498c4a ([3122](../3122-limits-of-a-decoders-process.md)).

**How it showed.** `servers_needed` read at most 1.9 times the fleet in any overload. A frontend with many cores that was full of large AVIFs read far under 1.

**Cause.** Neither counted what was turned away. Refused queries take no server's time, and large photos fill the memory for decoding before they fill the cores.

**Fix.** The rule adds the queries that found no room, each at its model's time. A frontend is at least as full as the fullest of its pools of memory for photos.

**Test.** The case of ten full servers in `alerts_test.yml`, and `test_a_frontend_with_memory_for_one_photo_is_full_while_it_decodes_one`.

**Cost.** Clients that retry at once make `servers_needed` read high while the overload lasts.

**Left.** The chart's autoscaler reads each pod's own demand, so it still grows by at most 1.9 times a step.
