# Mentions were lost beyond 256 threads

**Found by** a model testing everyday chat.

**How it showed.** A receipt for the main timeline cleared a mention in a thread, and replies that had been read counted again after a restart.

**The cause.** Threads beyond the 256th were counted with the main timeline.

**The fix.** That bound is gone.

**The test.** `a_restart_loses_no_mention_in_a_room_with_many_threads`, `a_receipt_for_the_main_timeline_reads_none_of_many_threads`.
