# A withdrawn invite held up other rooms

**Found by** a model testing the fix for invites that outlast a ban.

**How it showed.** The inviter's server hung, and a third server withdrew the invite. That server's next message, in any room, was up to 10 s late.

**The cause.** The inviter's server was asked within the transaction.

**The fix.** The removal is stored, and that server is asked in the background for as long as the invite stands, also after a restart (`disputed_invites.rs`).
So the invite now also ends if that server was down or behind. The removals of up to eight servers are kept for an invite.

**The tests.** `a_withdrawn_invite_holds_up_no_other_room` and `a_ban_ends_an_invite_once_the_inviters_server_answers_though_we_have_restarted`.
