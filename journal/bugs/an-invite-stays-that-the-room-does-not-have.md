# An invite stays that the room does not have (open)

**Found by** a model testing the fixes of invites.

**How it showed.** A user's sync keeps an invite after a third server's ban, if the inviter's server is plain or has left. And an invite whose answer was lost never reaches the room, yet hides the user's knock and its refusal. In both cases the user can reject the invite.

**The cause.** From outside the room we cannot tell who has the power to ban, so only the inviter's server is believed. And a kick that does not cite the invite may have crossed it, and then loses to it.

**The fix.** None yet. To believe any server that knows the invite's ID would let a powerless member hide invites. To ask a resident for a join's template is untried.

**The test.** `a_ban_ends_an_invite_though_the_inviter_has_left` and `a_refusal_ends_a_knock_despite_a_failed_invite` are expected to fail.
