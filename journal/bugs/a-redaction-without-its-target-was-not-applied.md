# A redaction that came without its target was never applied

**Found by** models testing rejoins and redactions.

**How it showed.** In room version 10 a message stayed readable that had been redacted during our absence or an outage. So did power levels.

**The cause.** A peer strips a redaction if history visibility keeps it from us, or if it is redacted itself. Before version 11 that takes `redacts` too, and Synapse gives it whole by no route.

**It is open.** We built a search for the target. A peer that has applied the redaction strips the target too, though we may read it. So we read our history from it again, and paired what came stripped with a redaction that had the power.
That passed the stories. But a peer also strips for other reasons, and a redaction's true target may be none that we hold whole. A model testing the fix then had innocent events redacted for good.
Guards made that rarer, and none made it certain. A loss is worse than this leak, so the search was removed.

**Not tried.** Asking the redaction's own server for it whole, which would mend the case of a later resident among Wade servers.

**The tests.** The stories `a-redaction-during-an-absence-is-applied-through-synapse`, `a-redaction-during-an-absence-is-applied-through-a-later-resident` and `a-redacted-redaction-is-applied-after-an-outage` are expected to fail.
