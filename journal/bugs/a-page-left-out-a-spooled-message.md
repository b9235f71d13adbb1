# A page left out a spooled message

**Found by** a model that read the code.

**How it showed.** We had acknowledged a message that was far ahead of its parents. A member that asked for it got 404, or a page of `/backfill` that listed it as lacking. A peer takes that for lost.

**The cause.** Only the room was searched, and the spool had no index by event.

**The fix.** It has one now. A page ends before a spooled event, and a member that asks for one is told to ask again. What an older build has spooled is not in the index.

**The cost.** An entry in that index for each spooled event, and a look-up for each request to `/event`.

**The tests.** `a_page_does_not_leave_out_a_message_that_is_spooled` and `a_member_that_asks_for_a_spooled_event_is_told_to_ask_again`.
