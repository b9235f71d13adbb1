# Any member could be a delegate

**How it showed.** A member announced the extensions and was given our messages to push. It took their content out, and plain servers kept that copy. Or it sat on them for 11 s.

**The cause.** Every Wade server in the room was a delegate after five minutes, and names are free.

**The fix.** Only witnesses are delegates, but for [a storm's overflow](../the-storm.md#who-carries-the-overflow).

**The test.** `a_member_that_is_no_witness_is_given_nothing_to_carry`.

**The cost.** A room has sixteen delegates at most, and an origin whose witnesses are all plain pushes to everybody itself. That was not measured again.

**What is left.** A witness can still do both, and nothing at the origin can prevent the first. A redacted copy has a valid signature, and Synapse takes events from any member and keeps the first copy. So all that the attack needs is to hold
the event before its victim does. Without delegates we would push to 2,400 servers in turn, which takes about two seconds, and every member near the front of that queue could do it to those near the back.
Only the receiver can mend it, by [replacing a redacted copy](../redacted-copies.md) as Wade does.
