# A late mention counted as read

**How it showed.** A user has read the newest message, and then a gap is filled. The counts stayed at zero, though a message in the gap mentioned them.

**Cause.** A receipt covers the late messages that belong before its event, even those that come after it. That is on purpose: the client has no later event to send a receipt for, so the room would stay unread.

**Fix.** That no longer holds for a highlight. A receipt is saved with the last late row that it covers at the time, so one for the same event moves on, and clears the mention.

**Test.** `a_late_mention_is_unread_until_a_receipt_is_sent_after_it_has_come`.

**Cost.** With a client that never repeats a receipt, the mention stays unread until the next message has been read.
