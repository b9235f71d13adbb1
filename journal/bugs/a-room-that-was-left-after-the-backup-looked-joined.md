# A room that was left after the backup looked joined

**Found by** a model rereading the operator's pages.

**How it showed.** Among plain peers the room was listed as joined after a restore, and every send got 503.

**The cause.** A plain peer tells nothing to a server without a member, so the leave never came back.

**The fix.** If the ledger has seen all our members go out of a shared room, they are shown as having left. Nothing is signed for that.

**What is left.** Among plain peers the room still cannot catch up, so a new join takes `wade sign-anyway` (`a_user_whose_leave_was_lost_can_join_again_among_plain_peers`).

**Tests.** `a_room_that_was_left_after_the_backup_stays_left_among_plain_peers`, `a_user_whose_leave_was_lost_reads_up_to_it_and_can_join_again_through_a_wade_peer`.
