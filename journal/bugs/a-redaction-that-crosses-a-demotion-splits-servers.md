# A redaction that crossed its sender's demotion applied on some servers only

**How it showed.** After a short outage on each side, a message was gone on the moderator's server and stayed on the admin's.

**The cause.** A redaction was weighed once, against the power levels that were current when it came.

**The fix.** When the levels change, the room goes back from its heads to where the change descends from everything, and weighs the redactions on the way again
(`backfill/crossed_redactions.rs`). Each meets the newest levels that do not descend from it, as in [backfill](../authorizing-history.md). A gap decides nothing until it is filled. The next sync is `limited`.

**Tests.** `a_redaction_that_crosses_its_senders_demotion_is_void_whichever_comes_first`, `a_demotion_behind_a_gap_voids_only_what_it_proves_to_have_crossed`.

**The cost.** A redacted message can come back, unless its content has been erased. Whoever may demote its redactor can cause that on purpose, by citing old parents. A change of the levels reads up to 8,192 events if there is a fork, and a longer fork keeps its verdicts.
