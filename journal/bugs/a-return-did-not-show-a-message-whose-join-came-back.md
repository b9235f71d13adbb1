# A return did not show a message whose sender's join had come back

**How it showed.** A user who had left came back and spoke just as the room was closed, so the message was soft-failed. Her join won after all
while we were out of the room. After our return the message stayed hidden.

**The cause.** At the end of a resync we looked again only at senders who had had no membership, an invite or a knock.

**The fix.** A sender who is out by their own leave is noted too, with that leave. At the end of a resync their messages are shown if they cite
a join that follows that leave and now counts. To treat them like those who were never admitted would also show what they backdated to an earlier stay while they were out.

**The test.** The story `a_return_shows_a_message_whose_senders_join_came_back`, which has such a backdated message too.

**The cost.** A new record for each room, of at most 64 users. It does not cover what an older build soft-failed.

**Whether it still stands.** No. The note outlasted a true return, and missed other cases. [One rule has replaced it](a-return-showed-a-message-that-evaded-a-mute.md).
