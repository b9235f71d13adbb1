# A restart ended a job of redactions

**Found by** a model reading the caveats in the docs.

**How it showed.** After a restart the job's ID gave 404, and the rest of the user's messages stayed.

**The cause.** The job was only in memory.

**The fix.** It is stored before it is acknowledged, and resumed at the start. What we have redacted since it was ordered counts towards its limit and its total. A resumed job spares messages that both came and are dated after the order, since a restore can resume it weeks later.

**The tests.** `a_job_that_redacts_a_user_goes_on_after_a_restart`, `a_resumed_job_keeps_to_its_limit_and_spares_what_was_said_since`.

**The cost.** A table, `redaction_jobs`, and two commits for each job. The command still stops watching when the server is down, and says that the job goes on.
