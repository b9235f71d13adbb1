# A late redaction of state is refused under retention (open)

**Found by** a model testing retention. A topic that was redacted in a partition longer than `messages_for` stayed whole here.

**The cause.** By reading, `is_too_old` takes the redaction for any old message, though we hold its target.

**No fix was tried.**

**Test.** None.
