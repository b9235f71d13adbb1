# Wade found that PostgreSQL had lost commits, and forgot it

**How it showed.** After a failover to a replica that lagged, the process started over, handed out a one-time key again, and signed an event that
did not follow its lost one.

**The cause.** A database that had gone back ended the lease just as a successor does, and nothing was carried over to the next start.

**The fix.** A process that loses the lease asks whether its commits are still there. Each holder notes the last commit that it found, so this can be
told even after a successor has committed more. A standby notices if the count of commits goes down. Either leaves a row in `wade_losses` and
ends the present term, and whoever opens the rooms next does all that `wade restored` does.

**The test.** `a_process_that_finds_commits_lost_goes_on_as_after_a_restore`, `a_standby_that_has_seen_the_lost_commits_goes_on_as_after_a_restore`,
`a_successor_that_hears_of_lost_commits_after_taking_over_goes_on_as_after_a_restore`.

**The cost.** Two small tables, and one more statement in a takeover. After such a loss, sends wait as they do after a restore, and one-time keys are discarded.
If every process that knew ends before it reaches the database again, nobody knows.
