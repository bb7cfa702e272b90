# 2353. A hanging job was stopped and sent again without end

**How it showed.** An independent test of the core at 952d516f sent one query that hangs the model, beside light live traffic. As background work it cost 48 to 117 workers, and as a live query beside another tenant 12. Four jobs are promised.

**The cause.** A stopped job was always reported as cancelled, which the frontend takes to be free. One that has overrun costs a worker, and its input may be why.

**The fix.** Version 6 of the protocol tells the two apart. A job that overran counts among its query's three. The third does not yield, so that a slow input can be answered and a hanging one reported, as far as its server allows. The script then counted 8 workers and 3.

**The cost.** That third job can hold one lane against live queries, as any live job that overruns can. A sound input that takes over four times its model's usual time is refused if it is stopped three times.

**What is left.** A job that is stopped before it has overrun still counts as free, though its worker is replaced if it does not stop. We take that to be the other 5 workers, and did not trace them. Nothing is known against its input at that moment.

**The tests.** `an_input_that_overruns_and_is_stopped_has_three_jobs_and_the_last_does_not_yield`, `a_job_that_overran_is_only_cancelled_in_version_5`, and the report in `a_job_that_overruns_is_stopped_for_another_tenant_and_not_for_its_own`, which was `Cancelled`. They name the new report, so only the script was seen to fail without it.
