# A filtered redaction left a stale count

**Found by** a model testing clients.

**How it showed.** A client whose filter hid redactions kept the count of a redacted mention until the room had other news.

**The cause.** Counts come with a room's entry, and an empty entry was not sent.

**The fix.** A redaction makes the entry news, whatever the filter.

**The test.** `a_redaction_that_a_filter_hides_still_lowers_the_counts`.
