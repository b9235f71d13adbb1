# Erased content stayed on the disk if somebody was reading

**Found by** a model tracing a failure of `our_message_outlasts_its_age_while_a_peer_fails_on_it` in CI.

**How it showed.** On SQLite, a message that expired or was redacted during a backup stayed in the files until something else was erased.

**The cause.** The write-ahead log is cut off after an erasure, which waits 50 ms for readers. SQLite reports a reader that stays longer in a row and not as an
error. That row was not read, and nothing tried again. On a busy machine any read can take so long.

**The fix.** The store remembers that there is more to reclaim, also after an error or a start, and retention tries again at each step. That covers purged rooms too.

**Test.** `what_is_erased_during_a_long_read_leaves_the_disk_after_it`.

**What is not proven.** CI's log of that failure was cut off, and 198 runs of the test under load did not repeat it. This is the only cause that reading found.
