# A bridge kept a blank message

**Found by** a model that fixed [the same for redactions](a-redaction-that-first-came-stripped-reached-no-client.md).

**How it showed.** A message came without its content, and later whole. The bridge got only the blank one.

**The cause.** Of the events that got their content, only a redaction was noted for bridges.

**The fix.** Any but a state event is.

**The cost.** If it is still unread it is pushed again, now with its text. A bridge that is behind can get it whole twice.

**The test.** `it_gets_a_blank_message_again_when_that_comes_whole`.
