# Unread counts went by the order of the log

**Found by** a tester.

**How it showed.** After a long gap, a receipt for its start cleared the newest mention, 4,000 messages further on. A user who read or answered the last message while 30,000 were being fetched had about 9,900 unread.

**The cause.** A receipt or an answer covered the earlier rows of the log. The gap's rows follow those that were shown ahead. A search extended a receipt over late rows, but stopped after 20,000 and at the first live one.

**The fix.** Late rows [are compared by their places](../places-in-history.md). `last_row_read_with`, `row_for_a_receipt` and `with_late_messages` are gone.

**Test.** `a_receipt_within_a_gap_reads_just_what_precedes_it_and_never_moves_back` and `whoever_reads_or_answers_the_present_has_read_the_gap_but_for_its_mentions`.

**Cost.** An index on the moves, and two more reads for each receipt of our own users.
