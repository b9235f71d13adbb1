# A return did not show a message whose sender's join had come back

**How it showed.** A user who had left came back and spoke just as the room was closed, so the message was soft-failed. Her join won after all
while we were out of the room. After our return the message stayed hidden.

**The cause.** At the end of a resync we looked again only at senders who had had no membership, an invite or a knock.

**The fix.** A sender who is out by their own leave is noted too, with that leave. At the end of a resync their messages are shown if they cite
a join that follows that leave and now counts. To treat them like those who were never admitted would also show what they backdated to an earlier stay while they were out.

**The test.** The story `a_return_does_not_show_a_message_whose_senders_join_came_back`, which has such a backdated message too.

**The cost.** A new record for each room, of at most 64 users. It does not cover what an older build soft-failed.

**What is left.** A user who had been kicked is not noted (`a_return_does_not_show_a_kicked_users_message_whose_join_came_back`), and only the participation of the last soft failure seems to be searched.
The fix also has a fault of its own. The note outlasts a true return, so a later message that evaded a mute is shown after our next join, if the mute has ended
(`a_return_shows_a_message_that_evaded_a_mute`). We kept the fix, since a lost message is worse.
