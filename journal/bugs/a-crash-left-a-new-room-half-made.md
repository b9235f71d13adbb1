# A crash left a new room half made

**Found by** a model reading the caveats in the docs.

**How it showed.** After a crash in `createRoom` with a predecessor, the room existed and its creator's tags and push rules never followed.

**The cause.** Nothing noted that they were owed. The room's alias, its entry in the directory and the record of a room of notices each had a later commit too.

**The fix.** `Rooms::create_with` writes all of these in the commit that makes the room.

**The tests.** `settings_follow_into_a_room_that_is_created_with_a_predecessor_despite_a_crash`.

**The cost.** None. Invites to other servers still follow that commit, and come before the answer.
