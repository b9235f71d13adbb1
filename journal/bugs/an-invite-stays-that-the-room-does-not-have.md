# An invite stays that the room does not have

**Found by** a model testing the fixes of invites.

**How it showed.** A user's sync keeps an invite after a third server's ban, if the inviter's server is plain or has left. And an invite whose answer was lost never reaches the room, yet hides the user's knock and its refusal. In both cases the user can reject the invite.

**The cause.** From outside the room we cannot tell who has the power to ban, so only the inviter's server is believed. And a kick that does not cite the invite may have crossed it, and then loses to it.

**The fix.** When a third server's removal cites the invite, we ask the inviter's server for a join's template. The invite ends if that cites the removal, if the user is refused, or if that server has left the room.
It also ends by a later kick from the inviter's own server that does not cite it, since that server would have cited an invite that had succeeded.

**The cost.** Once the inviter's server has left, any member can end the invite.

**A failed invite** still hid a knock until that was answered. Now we keep the knock, and a Wade server says by an EDU that its invite has failed. We ask it for a leave's template, and show the knock again if that cites it, or a leave if there is nothing to leave.
Without the EDU we ask after four minutes, but only where a knock was replaced. It costs the inviter up to 5 s more before they get their error. The test is `a_knock_is_still_shown_after_an_invite_that_failed`; none covers the four minutes.

**What is left.** The invite stays while the inviter's server is out of reach. A failed one stays if we are in the room, or if it replaced no knock and no EDU comes.

**The test.** `a_ban_ends_an_invite_though_the_inviter_has_left` and `a_refusal_ends_a_knock_despite_a_failed_invite`.
