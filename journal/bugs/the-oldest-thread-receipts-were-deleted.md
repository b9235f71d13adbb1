# The oldest thread receipts were deleted

**Found by** a model testing clients and bridges.

**How it showed.** Threads turned unread again.

**The cause.** A user kept 1,000 in a room.

**The fix.** Our own users' receipts have no such bound. Only the rate and the disk share restrain them.

**The test.** `the_oldest_of_a_thousand_thread_receipts_is_kept`.
