# A late message stayed unread behind a receipt

**How it showed.** A user had read the last message. A late one came that belongs before it, and the room had an unread message that no receipt could clear.

**The cause.** A receipt covered the late messages that were there when it was sent, and no others.

**The fix.** Counting extends each receipt in the same way. The message is still pushed, since the user has not seen it.

**The tests.** `a_receipt_covers_the_late_messages_that_belong_before_it_though_they_come_after_it`.

**The cost.** Two more reads for a count, while a late message lies beyond the user's receipt.
