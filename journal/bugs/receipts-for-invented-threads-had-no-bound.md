# Receipts for invented threads had no bound

**Found by** a model testing an earlier fix.

**How it showed.** A user could store a receipt for each `thread_id` that they made up.

**The cause.** Our users' receipts are no longer evicted, and nothing had taken the place of that bound.

**The fix.** A receipt is refused unless the room has the thread's root, or an event that relates to it.

**The test.** `a_receipt_is_refused_for_a_thread_that_no_event_of_the_room_begins_or_continues`.
