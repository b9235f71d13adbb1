# An invite during a hold said that its user had left

**Found by** a tester of [the gate](../one-gate.md).

**How it showed.** A user was invited while her ban was pending. Her `invite_state` had no invite.

**The cause.** The hold began in the invite's own commit, so the room stood still at the mark before that.

**The fix.** An invite's preview is never older than the invite.

**The tests.** `an_invite_is_shown_whole_though_a_ban_of_its_target_is_pending`.

**The cost.** None.
