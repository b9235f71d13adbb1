# A postdated message came back after it had expired

**How it showed.** A message that was dated over a day ahead expired, was replayed after that date, and was shown again.

**The cause.** It was removed because its date was implausible, and by then the date no longer was.

**The fix.** The exception is gone. Like any event that would not be known for an old one, it loses its content and keeps its place until its date has expired.

**The tests.** `a_message_that_was_dated_days_ahead_does_not_come_back_after_that_date`.

**The cost.** About 230 bytes stay for each such message. A member could always leave more behind with state events.
