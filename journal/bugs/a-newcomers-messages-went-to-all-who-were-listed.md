# A newcomer's messages went to every server that was listed

**Found by** the simulator (seed 4006523), and a model reviewing the stated limits.

**How it showed.** In a room that is not open, our users' messages went to a server whose only join had lost, or whose leave the resident had hidden.

**The cause.** They went by the state that we signed them on, which until the witnesses are heard is one peer's word.

**The fix.** Until then such a room gives messages only to the resident. To give them to every witness is not enough, since the one whose leave is hidden may have a moderator.
The witnesses are asked at once when our user speaks, and afterwards the outbox is gone through again for every member.
That showed two races. Delivery kept an event's state for a second, and so could judge by one that a witness had just corrected. And a transaction that was under way undid the going back.

**The cost.** None in an open room, and a send returns as soon as before. Elsewhere the resident hears at once. Plain members hear only after full state and one list from each plain witness, which in a huge room takes a minute or more.
If a witness is dead and the history is over 2,000 events long, they wait for two minutes. None of this was measured.
Wade members can wait too, if the resident is plain. The plot of seed 68 misses the 10 s of a return in 3 of 20 schedules, against none before.

**What is left.** Changes of state still go to every listed server, and the two minutes still end the wait.

**The test.** `a_server_whose_leave_the_resident_hid_is_not_given_our_own_users_messages`, `in_a_closed_room_plain_members_hear_a_newcomer_once_the_witnesses_have_confirmed_them` and `what_was_withheld_from_a_transaction_that_is_still_under_way_is_sent_after_it`.
