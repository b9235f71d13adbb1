# Content beyond a quota was never sought

**How it showed.** A server that was minutes behind got a backlog without its content. Of those messages 143 stayed blank for good, though
a member had them.

**The cause.** A search that did not fit in the quota was forgotten, and a search can hold its place for a week.

**The fix.** Every search is noted on disk. One task for each room goes round those that have no place, ten a second.

**The test.** `content_is_sought_although_searches_that_never_end_fill_the_quota`.

**The cost.** A row on disk for each redacted copy. A member can cause up to thirty requests a second in a room.
