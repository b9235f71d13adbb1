# A process that lost the lease while it started ended

**Found by** a model running the tests under load.

**How it showed.** A standby had just taken over when the database went back in time. It ended with "another process has the right to write", and nobody served.

**The cause.** Only a process that was already serving watched for the loss of its lease. Before that it was an error like any other.

**The fix.** A start that fails after the lease is gone reports any lost commits and starts over, as a running server does.

**Test.** `a_process_that_loses_the_lease_while_it_starts_stands_by_again`.

`a_standby_that_has_seen_the_lost_commits_goes_on_as_after_a_restore`, which showed it, needed its script to put the old database back within the 3 s of a
takeover. The standby is now paused meanwhile, so the test always tells the story that its name says.
