# An answered call stayed unread

**Found by** a model testing the clients' fixes.

**How it showed.** A call still counted as a notification after its callee had answered or rejected it.

**The cause.** The list of types that people send by hand lacked both.

**The fix.** It has them.

**The test.** `a_call_that_is_answered_or_rejected_is_not_unread`.
