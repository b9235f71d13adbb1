# A new name did not reach every room

**Found by** a model testing everyday chat.

**How it showed.** After a restore, a change of name got 200 and a room kept the old one. A crash during the change left most rooms so.

**The cause.** The request went through the rooms once, and only logged a room's error.

**The fix.** The commit that changes the profile notes each joined room. A note stays until its room has the event or has refused it, across errors and restarts.
Rooms that have an old name already are not mended, since it cannot be told from a nickname. Setting the name again mends them.

**The cost.** One more commit for each room. The request is answered after five seconds at most, and the work goes on.

**The test.** `a_name_changed_after_a_restore_reaches_the_room`, `a_new_name_waits_for_no_other_room_and_outlasts_a_crash`.
