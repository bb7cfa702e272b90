# 2627. Spot checks beside long background jobs

**Found by** [2400](2400-full-servers-were-seldom-checked.md), which left it with no test. A check that yields expires after a second, so beside longer jobs only one job in 1,000 is sure to be checked.

**Not fixed.** Two ways were weighed, and neither was built.

- A check that is far behind could stop the job. At 100 queries a second that is two stops a second, so on a small fleet such jobs might never end.
- It could wait for as long as the job takes. Checks would then pile up on one server, each with its input, and the wrong answers would go on meanwhile.

**Test.** `known_issue_so_are_those_that_run_long_background_jobs` is an expected failure.
