# A redaction stayed if its sender left before their ban came

**Found by** the simulator, in seed 107001139 at `74815e76`, and then shown on three real servers.

**How it showed.** In a partition a moderator redacted a join and left, and was banned on the other side. The banner's server soft-failed the redaction, and another kept it. So one state event had two contents for good.

**The cause.** We looked for [such redactions](a-redaction-of-state-that-crossed-a-ban-split-servers.md) only when a removal replaced a join in the current state. Here it replaced a leave. It may also never be current, if it comes in one turn with the user's return.

**The fix.** We look whenever a member's new event is a removal, or does not cite the one that it replaces.

**The test.** `a_topics_redaction_that_crosses_its_senders_ban_is_void_whatever_became_of_them_since`.

**The cost.** A member's new event is read from the cache when it replaces any entry, and not only a join. A first join costs nothing.
