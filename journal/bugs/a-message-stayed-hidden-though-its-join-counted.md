# A message stayed hidden though its sender's join counted

**How it showed.** A join lost to a join rule for a moment, and its user's message was soft-failed. When the join counted after all, the user had left again, and the message was never shown.

**The cause.** Hidden messages were looked at again only when the current state came to have their sender joined.

**The fix.** They are looked at whenever a sender who was out gets a new member event whose line has a join that did not count before, and no removal after it.

**The tests.** `a_message_is_shown_once_its_senders_join_no_longer_loses_to_a_join_rule`.

**The cost.** None.
