# A failover was taken for another restore

**Found by** a model testing the operator's tools.

**How it showed.** Long after a restore, a standby took over, dropped one-time keys and delayed events, and refused sends.

**The cause.** Its `last-commit` still named the lost history, and nothing asked whether that loss had been dealt with.

**The fix.** The note counts only if no restore has been noted since the two histories parted.

**Test.** `a_loss_that_another_process_has_dealt_with_is_not_dealt_with_again`.

**What is left.** If a whole run was lost, the machines' clocks say where the histories parted.
