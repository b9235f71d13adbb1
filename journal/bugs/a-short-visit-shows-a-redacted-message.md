# A short visit shows a redacted message

**Found by** a model testing the core.

**How it showed.** A message that we held was redacted while we were out. Another user joined and left at once, and could read it for good.

**The cause.** The absence is fetched after a pause, and only while we have a member. Nothing holds back older content meanwhile.

**The fix.** Older events are [withheld until the absence is fetched](../reading-across-an-absence.md).

**The test.** `a_short_visit_shows_no_message_that_was_redacted_before_it`.
