# A user cannot redact their own expired message

**Found by** a model testing retention. It is still open.

**How it showed.** A message has expired on its sender's server, and peers still show it. The sender's redaction gets 403, "You may redact only your own events".

**Cause.** `may_send_redaction` learns the sender from the stored target, which is gone. A fix needs other proof, such as a peer's copy. None has been tried.

**Test.** `a_user_can_redact_their_own_expired_message`, which is expected to fail.
