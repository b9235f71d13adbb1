# A sync ran ahead of the room's status

**Found by** a model measuring returns after an outage. 417 of 934 early messages were missing from one timeline.

**The cause.** A commit wakes the syncs before the writer publishes its status. A view whose status lacks a row cannot tell why the row is marked as withheld, and hides it from everybody.

**The fix.** A poll waits until the status of each changed room has reached the commit from which it answers.

**The test.** `a_sync_has_every_early_message_while_another_users_removal_is_pending`. It stages the same conditions, but passed twelve runs of twelve without the fix: the moment between commit and status is too short in so small a room.
So the evidence for the cause is still that one measurement, in which the loss stopped once the sync waited.
