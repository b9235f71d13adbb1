# A late redaction of state is refused under retention

**Found by** a model testing retention. A topic that was redacted in a partition longer than `messages_for` stayed whole here.

**The cause.** By reading, `is_too_old` takes the redaction for any old message, though we hold its target.

**The fix.** A redaction has not expired while we still show the content of the state event that it names. One that nobody pushes to us is found by [a walk of its branch](../withheld-state.md#a-redaction-on-an-expired-branch).

**The test.** `a_redaction_of_state_applies_however_late_it_comes`.
