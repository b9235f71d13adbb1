# A request's check was stale when its event was signed

**Found by** a model racing pairs of requests, and testing restores.

**How it showed.** A kick that raced a ban lifted it. A moderator redacted another user's message after being demoted, in a race or while the room caught up
after a restore. A `/forget` that raced a join had the next start sign that user's leave.

**The cause.** Each request checked what the authorization rules do not, in a reader, and then waited for the room's writer.

**The fix.** The writer checks a `SendCondition` in the turn that signs, and refuses to note a forgetting for a user who is in the room. A departure that was
already noted cannot be told from a true one, so that user still leaves once.

**Tests.** `a_kick_that_races_a_ban_does_not_lift_it`, `no_redaction_of_anothers_message_follows_its_senders_demotion` and
`a_forget_that_races_a_join_throws_nobody_out_later`.
