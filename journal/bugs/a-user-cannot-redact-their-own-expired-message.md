# A user cannot redact their own expired message

**Found by** a model testing retention.

**How it showed.** A message has expired on its sender's server, and peers still show it. The sender's redaction gets 403, "You may redact only your own events".

**Cause.** `may_send_redaction` learns the sender from the stored target, which is gone. A fix needs other proof, such as a peer's copy.

**The fix.** The room's servers are asked for the event, and a copy whose signature holds says whose it is. Nothing is stored. If none answers, the user gets 503. Our clients are shown such a redaction, though we lack its target.

**The test.** `a_user_can_redact_their_own_expired_message`.
