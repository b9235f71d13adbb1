# A policy server's 404 dropped a new name

**Found by** a model reading the code.

**How it showed.** A policy server answered 404 once, and the room never got a user's new name. After 401, 429 or 503 it did.

**The cause.** The status was passed on, and so counted as a verdict on the event.

**The fix.** It counts as that server's failure, so names and delayed events are tried again.

**The test.** `a_new_name_arrives_though_the_policy_server_at_first_gives_no_verdict`.
