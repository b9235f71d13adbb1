# A redaction stayed if its sender left before their ban came

**Found by** the simulator, in seed 107001139 at `74815e76`, and then shown on three real servers.

**How it showed.** In a partition a moderator redacted a join and left, and was banned on the other side. The banner's server soft-failed the redaction, and another kept it. So one state event had two contents for good.

**The cause.** We looked for [such redactions](a-redaction-of-state-that-crossed-a-ban-split-servers.md) only when a removal replaced a join in the current state. Here it replaced a leave. It may also never be current, if it comes in one turn with the user's return.

**The fix.** We look whenever a member's new event is a removal, or does not cite the one that it replaces.

**The test.** `a_topics_redaction_that_crosses_its_senders_ban_is_void_whatever_became_of_them_since`.

**The cost.** A member's new event is read from the cache when it replaces any entry, and not only a join. A first join costs nothing.

## Five of forty plans still split

**Found by** a tester of that fix, who played ten things that the redactor does against four that befall them on the other side. Seventeen had split before, and five now did. One of those was new.

| the redactor's side | the other | cause |
|---|---|---|
| redacts, changes name, leaves | ban, unban | New. We voided it while the unban was current, and nothing undid that when the leave won. |
| redacts, is kicked, joins | a kick, with or without an invite, or a ban and an unban | The removal that it crossed had lost. But a message comes back only if no removal at all has ended its stay. |
| leaves, joins, redacts | ban | The search for the removal gave up at the earlier leave. |

**The fix.** The outcome is now a function of the sender's present member event, in both directions. The redaction is void if the first removal in that line, since it parted from the line that the redaction cites, does not descend from it.
One that a removal has hidden comes back as soon as that is no longer so.

**The test.** `servers_agree_on_a_topics_redaction_whatever_befell_its_sender_on_both_sides_of_a_partition` plays all forty, on a server of each side and on a newcomer. It failed on the same five.

**The cost.** A change of a member's line walks it twice for each of their hidden redactions of state.

## A stay that counted only after it had ended

**Found by** a review of the simulator's seed 219 at `e15884bf`. The story below fails as a test, but that seed [fails after the fix too](../stricter-seeds.md#what-the-usual-seeds-then-met).

One server gets a redaction of state while its sender's join did not count there, and soft-fails it. The join comes to count together with the sender's leave. In a closed room nothing of a user who had left came back, so that server alone kept the content.
Such a redaction now comes into force once the join that it cites is in the line of its sender's present member event. The test is `a_topics_redaction_comes_into_force_once_the_stay_that_it_was_sent_in_counts`.
