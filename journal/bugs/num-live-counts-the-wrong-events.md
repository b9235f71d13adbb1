# `num_live` counts the wrong events

**Found by** a model testing clients.

**How it showed.** With a longer timeline, an ignored user's new message made an old one count as live. Two new messages and a kick counted as one live event.

**The cause**, from reading the code. `live_events` in `sync/sliding/rooms.rs` counts rows of the log, whether or not they are in the timeline. For a room that was left the count is at most one.

**The fix.** It counts the timeline's own entries after the mark, in left rooms too.

**The test.** `num_live_counts_the_new_events_of_a_timeline`.
