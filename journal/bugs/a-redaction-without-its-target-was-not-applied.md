# A redaction that came without its target was never applied

**Found by** models testing rejoins and redactions.

**How it showed.** In room version 10 a message stayed readable that had been redacted during our absence or an outage. So did power levels.

**The cause.** A peer strips a redaction if history visibility keeps it from us, or if it is redacted itself. Before version 11 that takes `redacts` too, and Synapse gives it whole by no route.

**What failed.** We built a search for the target. A peer that has applied the redaction strips the target too, though we may read it. So we read our history from it again, and paired what came stripped with a redaction that had the power.
That passed the stories. But a peer also strips for other reasons, and a redaction's true target may be none that we hold whole. A model testing the fix then had innocent events redacted for good.
Guards made that rarer, and none made it certain. A loss is worse than this leak, so the search was removed.

**What is fixed.** A redaction from our absence is sought whole from its own server. A Wade server gives it, even if our resident joined too late to know that we are owed it.

If nobody gives it whole, it is rebuilt. Its content hash covers the target, so we try each event that we hold until the hash fits. That is a proof, and cannot hit another event.
It fails only if the redaction gave a reason. So when our user redacts such a redaction, we first repeat it in their name without one. And a redacted redaction that had no reason goes to other servers whole.

**The cost.** Up to three hashes of each of the room's events for each such redaction. All these searches together take a fifth of a core at most.

**What is left.** A redaction with a reason, if Synapse strips it for our absence, or if Synapse's user has redacted it. No search begins for one that an older build has given up.
Synapse keeps `redacted_by` in a target's internal metadata, so its copy of the target does not tell either. That is limit P10, and `a_redaction_that_gave_a_reason_is_applied_though_it_comes_stripped` tests it.

**The tests.** `a_redaction_that_comes_stripped_takes_its_own_target_and_no_other` and `a_peer_is_given_the_target_of_a_redacted_redaction_and_never_its_reason`.
The stories `a-redaction-during-an-absence-is-applied-through-a-later-resident`, `a-redaction-during-an-absence-is-applied-through-synapse` and `a-redacted-redaction-is-applied-after-an-outage` hold.
`a-kicks-reason-is-not-taken-for-a-redactions-target` and the two stories about a deleted typo guard against another such search.
