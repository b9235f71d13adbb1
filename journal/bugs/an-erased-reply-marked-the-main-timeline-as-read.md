# An erased reply marked the main timeline as read

**Found by** a model testing clients.

**How it showed.** A mention counted as read once its reader had replied in a thread, deleted the reply, and its content had been erased.

**The cause.** An event's thread was read from its content alone.

**The fix.** A redacted reply's thread is read from the index. A reaction that names no event marks nothing as read.

**The tests.** `an_erased_reply_in_a_thread_marks_only_that_thread_as_read`.

**What is left.** An erased edit or encrypted reaction within a thread still counts for the main timeline. The index finds only replies by their row.
