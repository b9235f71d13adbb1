# A room stopped for good when a backdated message expired

**How it showed.** A banned user's backdated message was held back, and later expired. From the next start or change of state on, every commit of the room failed with "an event is gone".

**The cause.** The list of what is [held back](../which-old-events-are-history.md) names events by their numbers, and is read whenever the state changes. Expiry did not know of it.

**The fix.** A message that is removed from the disk leaves the list. An entry without a row is dropped unread, which also mends a database in which this has happened.

**The test.** `the_room_goes_on_once_what_was_held_back_has_expired`.

**The cost.** None.
