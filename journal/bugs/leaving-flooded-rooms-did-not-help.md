# Leaving flooded rooms did not help

**How it showed.** A user had left twenty rooms that were flooded. Under a disk budget the one room that she was in lost most of its history to them.

**The cause.** Rooms that nobody is in had [come to count among their former users' rooms](the-users-shares-cost-quiet-rooms-their-history.md), each with an equal part of that user's share.

**The fix.** A user's share is first divided between the rooms that they are in and those that they have left.

**The test.** `a_flood_in_rooms_that_a_user_has_left_expires_nothing_in_their_others`.

**The cost.** The rooms that a user has left can still take half of their share, until they are purged.
