# A redaction that came without its target was never applied

**Found by** models testing rejoins and redactions.

**How it showed.** In room version 10 a message stayed readable that had been redacted during our absence or an outage. So did power levels.

**The cause.** A peer strips a redaction if history visibility keeps it from us, or if it is redacted itself. Before version 11 that takes `redacts` too, and Synapse gives it whole by no route.

**The fix.** Such a peer now strips the target as well, though we may read it. So we ask the redaction's own server, and then the witnesses, for our join's auth chain and for the history that we hold, the newest first.
What comes stripped, though both of us may read it, is paired with a redaction that has the power. Each redaction gets one target at most, and an answer that strips more than the redactions explain is not believed.

**The tests.** The stories `a-redaction-during-an-absence-is-applied-through-synapse`, `a-redaction-during-an-absence-is-applied-through-a-later-resident` and `a-redacted-redaction-is-applied-after-an-outage`.

**The cost.** If we never held some target, all of our history is read again from each of those servers, in the background, after each absence.

**What is left.** A client that has cached the message is not told. Under `joined` or `invited` history, state from before our first join is compared only if it is in our join's auth chain.
