# A sliding client stopped short of a late message

**Found by** a review.

**How it showed.** By reading: a late message lay over 1,000 events back. The client knew every event of the gap's first page, and stopped there.

**The cause.** That page is lengthened to reach the late messages, but only to 1,000 events.

**The fix.** If it may not reach them, the room is sent as `initial`, with its state, account data and receipts.

**Test.** `a_late_message_beyond_the_longest_page_has_a_sliding_client_begin_afresh`.

**Cost.** Such a client drops what it has of the room. A `limited` answer with a notice reads up to 1,000 places.
