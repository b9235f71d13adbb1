# An invite that never won was shown

**Found by** a model testing knocks on real servers. The second case was found by reading.

**How it showed.** A knock was accepted just as it was taken back. The room had the leave, the user's sync had the invite for good, and a join got 403. An invite that crossed its sender's ban stayed too, even if we were in the room.

**The cause.** An invite is recorded when we sign it, and only a later change ended it. One that loses from the start makes no change.

**The fix.** An invite is not recorded over the user's own leave if it does not cite that, is earlier and is no deeper. In a room whose state we have, it ends when it enters the graph and not the state.

**The test.** `an_invite_that_crosses_a_withdrawn_knock_is_usable_or_gone` and `an_invite_that_crossed_its_senders_ban_ends_though_it_never_enters_our_state`.

**What is left.** From outside the room we do not learn that an invite has lost to its sender's ban or demotion. The user can reject it.
