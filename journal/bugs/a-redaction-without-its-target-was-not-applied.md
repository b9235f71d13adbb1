# A redaction that came without its target was never applied

**Found by** models testing rejoins and redactions.

**How it showed.** In room version 10 a message stayed readable that had been redacted during our absence or an outage. So did power levels.

**The cause.** A peer strips a redaction if history visibility keeps it from us, or if it is redacted itself. Before version 11 that takes `redacts` too, and Synapse gives it whole by no route.

**The fix.** Such a peer now strips the target as well, though we may read it. So we ask the redaction's own server, and then the witnesses, for our join's auth chain and for the history that we hold, the newest first.
What comes stripped, though both of us may read it, is paired with a redaction that has the power. Each redaction gets one target at most, and an answer that strips more than the redactions explain is not believed.
A server's word does not count for its own users who have left, since they may be erased. An event is spared if its own server or a witness has both it whole and the redactions.
Such a target is only hidden, and never erased from the disk.

**The tests.** The stories `a-redaction-during-an-absence-is-applied-through-synapse`, `a-redaction-during-an-absence-is-applied-through-a-later-resident` and `a-redacted-redaction-is-applied-after-an-outage`.

**The cost.** If we never held some target, all of our history is read again from each of those servers, in the background, after each absence.

**What remains a guess.** An innocent event is hidden if three things meet: a redaction's true target is none that we hold whole, the asked server has a blank or expired copy of that event, and no other server contradicts it just then.
In turn, a redacted message stays if its sender has left and only their own server can be asked.

**What is left.** A client that has cached the message is not told. Under `joined` or `invited` history, state from before our first join is compared only if it is in our join's auth chain.
