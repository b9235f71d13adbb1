# Any member could be a delegate

**How it showed.** A member announced the extensions and was given our messages to push. It took their content out, and plain servers kept that copy. Or it sat on them for 11 s.

**The cause.** Every Wade server in the room was a delegate after five minutes, and names are free.

**The fix.** Only witnesses are delegates.

**The test.** `a_member_that_is_no_witness_is_given_nothing_to_carry`.

**The cost.** A room has sixteen delegates at most, and an origin whose witnesses are all plain pushes to everybody itself. That was not measured again.

**What is left.** A witness can still do both. A redacted copy has a valid signature, so only giving up delegates altogether would stop it, and any member
that gets an event early can race the origin with such a copy anyway.
