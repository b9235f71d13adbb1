# A test of late messages hung on a millisecond

**How it showed.** `a_timeline_begins_after_a_late_message_that_has_no_descendant_to_be_put_before` failed in 3 runs of 64. The sync was `limited`, and its timeline still had a message.

**The cause.** The test signs two messages one after the other, nearly always in the same millisecond. When the clock ticked between them, the first was both shallower and earlier.
The server then rightly put it into the open gap before the second, so that the timeline did not have to begin after it. That is another story than the test's.

**The fix.** Both messages are given the same time. The assertions and the server are unchanged.
