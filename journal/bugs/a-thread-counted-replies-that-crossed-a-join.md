# A thread counted replies that had crossed its reader's join

**Found by** a tester.

**How it showed.** It counted six replies, of which the reader could see one.

**The cause.** Every row after the join's was taken for visible, and counted from the index.

**The fix.** Where history is or was hidden, each reply is asked.

**The tests.** `a_threads_count_leaves_out_a_reply_that_has_crossed_its_readers_join`.

**The cost.** In such a room a thread's count takes time in proportion to its replies.
