# A process that woke late reported an old loss again

**Found by** a model testing the operator's tools.

**How it showed.** One-time keys from after the recovery were deleted, and sends were refused.

**The cause.** It asked only whether its commits were gone.

**The fix.** Neither it nor a standby reports a loss if a later run has noted a restore. A standby dates what it sees by its question. At first it went by the answer, which a pause can hold up.

**Test.** The story `a_process_that_wakes_late_reports_no_old_loss_again`, and `a_standby_that_wakes_late_reports_no_old_loss_again`.
