# 2155. A query was rebuilt with seconds to spare

**How it showed.** An independent test of the core at f4720318 stopped one of five servers under queries that had 5 s for a 60 ms model. Those with a seat in a group were rebuilt, beside four idle servers.

**The cause.** A group that could rebuild a query counted as its hope, so it was never sent again.

**The fix.** Under `auto`, a query that has time for two more jobs gets another, and its reconstruction waits for that. `coded` asks for parity on every query, and is as it was.

**The cost.** One re-send for each such query, from the budget for those.

**The test.** `a_member_of_a_group_that_has_time_to_run_again_is_not_rebuilt` in `crates/core/tests/frontend/waiting.rs`.
