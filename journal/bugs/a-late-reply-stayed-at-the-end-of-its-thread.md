# A late reply stayed at the end of its thread

**Found by** a model testing clients and bridges.

**How it showed.** `/relations` had replies as they came, and an early one was the thread's latest event.

**The cause.** The index went by rows of the log, and ignored the moves that `/messages` follows.

**The fix.** Relations, threads and edits are read in the order of history. A recursive listing no longer stops at 5,000 children, and so reads the index of the whole thread.

**The test.** `a_late_reply_takes_its_place_in_its_thread` and `pages_of_threads_follow_history_after_a_late_branch`.
