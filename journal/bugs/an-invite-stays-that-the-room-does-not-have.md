# An invite stays that the room does not have

**Found by** a model testing the fixes of invites.

**How it showed.** A user's sync keeps an invite after a third server's ban, if the inviter's server is plain or has left. And an invite whose answer was lost never reaches the room, yet hides the user's knock and its refusal. In both cases the user can reject the invite.

**The cause.** From outside the room we cannot tell who has the power to ban, so only the inviter's server is believed. And a kick that does not cite the invite may have crossed it, and then loses to it.

**The fix.** When a third server's removal cites the invite, we ask the inviter's server for a join's template. The invite ends if that cites the removal, if the user is refused, or if that server has left the room.
It also ends by a later kick from the inviter's own server that does not cite it, since that server would have cited an invite that had succeeded.

**The cost.** Once the inviter's server has left, any member can end the invite.

**What is left.** The invite stays while the inviter's server is out of reach. A failed invite still hides a knock until that is answered:
`a_knock_is_still_shown_after_an_invite_that_failed` is expected to fail.

**The test.** `a_ban_ends_an_invite_though_the_inviter_has_left` and `a_refusal_ends_a_knock_despite_a_failed_invite`.
