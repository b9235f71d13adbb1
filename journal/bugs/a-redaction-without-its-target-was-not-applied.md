# A redaction that came without its target was never applied

**Found by** models testing rejoins and redactions.

**How it showed.** In room version 10 a message stayed readable that had been redacted during our absence or an outage. So did power levels.

**The cause.** A peer strips a redaction if history visibility keeps it from us, or if it is redacted itself. Before version 11 that takes `redacts` too, and Synapse gives it whole by no route.

**What failed.** We built a search for the target. A peer that has applied the redaction strips the target too, though we may read it. So we read our history from it again, and paired what came stripped with a redaction that had the power.
That passed the stories. But a peer also strips for other reasons, and a redaction's true target may be none that we hold whole. A model testing the fix then had innocent events redacted for good.
Guards made that rarer, and none made it certain. A loss is worse than this leak, so the search was removed.

**What is fixed.** A redaction from our absence is sought whole from its own server. A Wade server gives it, even if our resident joined too late to know that we are owed it.

**The tests.** The story `a-redaction-during-an-absence-is-applied-through-a-later-resident` holds. `a-redaction-during-an-absence-is-applied-through-synapse` and `a-redacted-redaction-is-applied-after-an-outage` are expected to fail.
`a-kicks-reason-is-not-taken-for-a-redactions-target` and the two stories about a deleted typo guard against another such search.
