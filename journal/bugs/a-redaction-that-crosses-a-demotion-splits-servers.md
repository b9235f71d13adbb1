# A redaction that crossed its sender's demotion applied on some servers only

**How it showed.** After a short outage on each side, a message was gone on the moderator's server and stayed on the admin's.

**The cause.** A redaction was weighed once, against the power levels that were current when it came.

**The fix.** When the levels change, the room goes back from its heads to where the change descends from everything, and weighs the redactions on the way again
(`timeline/crossed_redactions.rs`). Each meets the newest levels that do not descend from it, as in [backfill](../authorizing-history.md). A gap decides nothing until it is filled. The next sync is `limited`.

**Tests.** `a_redaction_that_crosses_its_senders_demotion_is_void_unless_full_state_has_applied_it`, `a_demotion_behind_a_gap_voids_no_redaction_though_it_proves_to_have_crossed_one`.

**The cost.** A redacted message can come back, unless its content has been erased. Whoever may demote its redactor can cause that on purpose, by citing old parents. A change of the levels reads up to 8,192 events if there is a fork, and a longer fork keeps its verdicts.

**Why that cannot be mended.** Take two stories. In one, a moderator is demoted and then signs a redaction on older parents. In the other, a moderator redacts, and an admin then signs a demotion
on older parents. The signer chooses the parents, the depth and the time, so the two stories can consist of the very same events. A rule that reads only the events must treat both alike:
either every former moderator can redact all history for ever, or whoever may demote can undo a redaction. A rule that reads the order of arrival is this bug again. We leave the power with the one who still has rank.

We also thought of letting a redaction stand once somebody who may still redact has built on it without having seen the demotion. That needs a second moderator who speaks in time,
so it would narrow the hole and not close it. It was not built. 

The rule has changed since: [what was hidden or redacted stays so](../what-was-hidden-stays-so.md).
