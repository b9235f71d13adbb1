# Other rooms cut an unread count to 200

**Found by** a model testing everyday chat.

**How it showed.** After a restart, 300 unread messages counted as 200 for a user with five busy rooms.

**The cause.** One request evaluated 50,000 events in all, and then only 200 in each further room.

**The fix.** That budget is gone, in `/notifications` too. Each room has its 10,000 events.

**The cost.** For a user with many busy rooms, `/notifications` takes longer, and so does the first sync after a restart or a change of push rules.

**The test.** `rooms_that_are_read_do_not_cut_another_rooms_count`.
