# A thread's count included hidden replies

**How it showed.** A user who returned to a room with `joined` history could tell from a thread's summary how many replies had been sent while they were out.

**The cause.** To save reads, only the latest reply and those that might be redacted or withdrawn were put to history visibility. `latest_event`, edits and references always were.

**The fix.** A reply is counted only once it has been read and found visible.

**The test.** `a_threads_count_does_not_tell_a_user_how_much_was_said_while_they_were_out`.

**The cost.** Counting reads each reply, where it read a row of the index. The threads of one page share 10,000 such reads, and each further thread gets 200, so a longer one is then counted short
(`a_thread_is_counted_in_full_however_long_the_others_on_its_page_are`).
`/threads` spends that twice, to choose the threads and to present them. The index still records `was_hidden`, which no longer decides anything.
With warm caches a thread of 2,300 replies is counted in about 40 ms by a debug build.
