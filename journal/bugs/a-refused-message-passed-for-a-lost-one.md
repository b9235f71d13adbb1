# A refused message passed for a lost one

**How it showed.** A policy server refused a message, kept it and pushed it back. We took that for a sign of an old disk, and stopped signing.

**The cause.** The event had our signature, and we kept no record of it.

**The fix.** The room notes each event before a policy server sees it, and removes the note when the event is sent. An event with a note is no sign of a loss.

**The test.** The story `a_message_that_a_policy_server_refused_is_no_sign_of_a_lost_disk`.

**The cost.** One more commit for each message in a room with a policy server, and a row for each that it refuses.
