# An invite that never won was shown

**Found by** a model testing knocks on real servers. The second case was found by reading.

**How it showed.** A knock was accepted just as it was taken back. The room had the leave, the user's sync had the invite for good, and a join got 403. An invite that crossed its sender's ban stayed too, even if we were in the room.

**The cause.** An invite is recorded when we sign it, and only a later change ended it. One that loses from the start makes no change.

**The fix.** An invite is not recorded over the user's own leave if it does not cite that, is earlier and is no deeper. In a room whose state we have, it ends when it enters the graph and not the state.

**The test.** `an_invite_that_crosses_a_withdrawn_knock_is_usable_or_gone` and `an_invite_that_crossed_its_senders_ban_ends_though_it_never_enters_our_state`.

**From outside the room** we did not learn that an invite had lost to its sender's ban or demotion, since no event says so. Now the inviter's server pushes the invite again when its state drops it, or has it back.
We keep that on disk as a doubt, and ask `make_leave` of that server, or if it is out, of those that the invite names. If none cites the invite and one says that there is nothing to leave, the user is shown a leave that is in no room.
The test is `an_invite_that_loses_to_its_senders_ban_ends_though_we_are_not_in_the_room`.

We did not push the ban, which the invitee may not see and which does not show who won. Nor did we sign a kick in the inviter's name, which anybody could have brought into the room.

**The cost.** A few requests for each such invite. Once the inviter's server is out, one named server can end an invite that it has put in doubt.

**What is left.** A plain inviter says nothing. The user can reject the invite.
