# A lost leave hid an invite

**Found by** a model testing [the fix that caused it](an-invite-that-never-won-was-shown.md).

**How it showed.** A knock was accepted just as it was taken back, and `send_leave` failed. The room had the user as invited, and their sync never did.

**The cause.** The invite was not recorded because it would lose to the leave. The leave was not sent again because it would end an invite.

**The fix.** An invite gives way only to a leave that is no longer noted as unheard.

**The cost.** If the invite comes while `send_leave` is under way, and that succeeds, the invite is shown though it has lost. The user can reject it.

**The test.** `an_invite_is_shown_if_the_leave_that_it_crossed_is_lost`.
