# What was hidden or redacted stays so

## The problem

We tried to make what clients see a function of the events alone, and so revised soft failures and redactions in both directions. Each revision was a way for a banned user to be shown (W13, W106, W108, W214),
or for redacted content to come back (W9). The specification lets the order of arrival decide both, and no client can undo a redaction.

## Options

| | |
|---|---|
| Soft failure is final | A review tried it: 19 tests broke, by hiding honest messages. |
| Show a message once its sender may speak | The same review: it cured 4 tests and broke 13, mostly by showing evaders. |
| Keep today's conditions, and demand that the sender is joined (built, replaced) | It cured both tests of W106, and hid the honest message in 4 others. |
| **Keep them, and demand that the sender is joined or could join unasked** | It cures the same two, and breaks none. |

Whoever is invited, or finds the room public, can meet the stricter rule by joining. So that rule stopped nobody more, and only lost the messages of honest users who had left again.
Under either, a message is also shown if the exit that hid it [is seen to descend](walking-ancestry.md) from it.

## The other three

**An event that escaped the test meets it during re-authorization (W13, W214).** That pass already has the heads as they were at each row, with corrected states. If every head allows the event, nothing is resolved,
and ruling 3's test, which made the same round, is spared. An event that fails has its row's state replaced by the corrected one. It is then like any other that soft-failed, and comes back by the same rules if the ban loses or
proves forged. The test comes before the verdict is reconciled, or a wrongly rejected message would be shown for as long as a resolution took.

**A redaction that was applied under full state stays (W9).** We [had held](bugs/a-redaction-that-crosses-a-demotion-splits-servers.md) that reading the order of arrival was itself the bug. It is the price:
after a true race one server has the content and another has not, as with Synapse. The walk over crossed redactions stays, since a demotion that loses must still bring one into force.
This contradicts the outside case `a-redaction-that-crosses-a-demotion-splits-servers`, which demands that both servers agree, and now fails. They can agree only if the redactor's server undoes
what it applied, which the ruling forbids, or if the other applies a redaction that cites parents from before the demotion, which would let any former moderator erase the room's past.
`a_redaction_that_crosses_its_senders_demotion_is_void_unless_full_state_has_applied_it` holds both orders of arrival to the outcome that we chose.

**So does an author's own, under partial state.** In the audit's `partitions` (seed 98011) such a redaction had crossed its author's ban. Full state withdrew it as an evasion, and the text was readable again on that server alone.
It takes no power, so it now stays. A banned user can thus blank their own messages on a server that is still joining, which clients there had done already.

**No answer brings out a soft-failed message after our return (W108).** During a stay none did. An accomplice's join is such an answer, and cannot be told from an honest member's.
Answers still count for an event that was only [held back](which-old-events-are-history.md) as old. Its new row no longer says which it was, so that takes a set of flags.

## What failed

We deleted the rule that treats whatever an unlisted server pushes under partial state as unanchored, since the new test hides the same messages. But it also lets a resync end without the state
before a banned user's backdated event (`full_state_does_not_wait_for_what_a_banned_user_has_backdated_and_followed_with_news`), so it is back.

## Joins that cross a join rule

In the audit's `clubs` (seed 4200) a server hid 47 messages of a user whose restricted join had crossed a change of the join rule. The record was not kept, so we played 600 random rooms of that kind
through the engine, and judged them by the audit's rule. Seven hid a message. In all seven its sender had left again and the room was not public.

| rooms | in the end | now |
|---|---|---|
| 4 | The state would allow his join, which a member had signed for a restricted room. | Shown. "Could join unasked" had meant a public room, and now means that the state allows a join of the stay which the message cites. |
| 3 | It would not. His leave counts only because resolution falls back on an event's own auth events where a slot is empty. | Hidden (P1). These are the very events of W106, by which an outsider makes up a stay. |

A test then showed a second hole. Messages were looked at again only when their sender's membership changed, so it mattered whether the room opened before or after the leave. A new join rule now has them all looked at.
We cannot say which kind the audit met. It took a join for lost only if the final member event did not cite it, and so reported the second kind too. It now allows for that kind alone.

## A whole stay in a gap

In the audit's `everything` (seed 7101) a server bridged a gap, and hid for good a message whose sender had knocked, been invited, joined and left in it. The state after the gap had his leave.
Once a gap is filled its messages are tested again, against the state before it, with their auth events applied. But no join rule was ever applied, since none cites the one that it replaces.
The room had been public, which allows no knock, so his line of member events ended there.

| | |
|---|---|
| Treat it as hidden by the state before the gap, if the leave descends from it | Written, and never run. It shows the message only once its sender is let in again. Its test passed without it: the room was closed there, so the invite replaced nothing and was applied. |
| Show whatever precedes its sender's exit | Not built. An outsider could make up a stay from before the room was closed. |
| Show what descends from the entries before the gap | Not built. It takes a walk across the gap for each message, and walks are bounded. |
| **Test each auth event in the gap by its own auth events that have passed, and otherwise by the state before the gap** | Built. Each is tested once in a turn, and at most 1,024 for one message. |

We then played 69 random rooms without any fork, in which three users came and went and the rules and levels changed, all in one gap. 35 had hidden an honest message, and now none does.
A stay that forks from before a closing, a ban or a mute that we had seen stays hidden, and so does one that a banned moderator has let in.

At first only auth events from the gap itself counted, and one that failed ended its line. The audit's `censors` (seed 8106) then hid a message whose sender's line began on the far side of a partition, just before our own join.
Only a join rule needs to be from the gap, since the others show by what they cite that they are newer. And an event that fails, such as a knock that crossed a new join rule, is now passed over.
