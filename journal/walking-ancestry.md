# Ancestry is walked, and the walk may say "unknown"

## The problem

Whether one event descends from another decides which heads count. A review found about twenty walks over `prev_events`, most with a bound of their own.
Several stopped at a row of the log or at a depth, and took that for "no". Both mislead: a gap is filled late, and a depth is a claim.
Eleven known issues, none of which needs an attacker, were put down to such guesses.

## Options

| | |
|---|---|
| Stop at the ancestor's row (built, replaced) | Cheap, and wrong after any filled gap. It also ignored outliers, which often prove the answer. |
| Go back from both ends, deepest first, until they meet (built for one caller, replaced) | A false depth made an ancestor pass for a head. |
| An index of reachability, such as a chain cover (not built) | A write for every event, and repairs whenever a gap is filled, for a question that is seldom asked. |
| **Go back from both ends, and stop only at proven ancestors of the older** | The graph has no cycle, so that is a proof. The order of reading affects only the cost. |

[ancestry.rs](../crates/wade-rooms/src/ancestry/mod.rs) reads the latest row of the log first, since no peer chooses that. It reads 1,024 events from each end on the writer, and 4,096 in a view.
On 29 random graphs in which every depth and time is a lie it gives the true answer for every pair, and with a fifth of the events missing it never gives the opposite one.

## What followed from it

**An ancestor that a witness names is not merged (W79).** The earlier guess was that an old topic had been taken for a head. The log of seed 752046 shows more: by the time of the merge the server held
every event from its head back to that topic. Nothing looked, because heads are superseded only through rows of the graph, and one of those events had come as history.
A merge now walks first. If the answer is unknown, and the branch would itself silence our users, it is left to the servers that count it.

**A later kick can outlive a head (W71).** This had been [tried and taken out](bugs/a-kick-after-a-gap-undid-what-its-target-had-done.md#what-is-left), because a change beside our head was then kept.
The walk tells those two stories apart whenever the undone change's own ancestors are held, which its being in a told state often brings about. Where it cannot, the head gives way, since a server that was merely
away is far commoner than a member who hides two events. The head is a tip meanwhile, and counts again when the gap is filled or a merge cites it.

**Our own tips have no privilege (W64).** They used to count as soon as the state allowed them. Whoever does count such a tip has a fork and merges it, so the privilege only made us differ.

**What members did behind a leaver's head is merged (W78).** We first dropped ruling 3's test for a head that a witness names, reasoning that its next event would cite it anyway.
That let 50 of the attacks in `tests/outsiders` through a latecomer. The head's parents will not do either, since an attack's parents are ancestors of our join.
So we merge the memberships and levels in its state that were stored after ours, if their own senders pass the test.

**A join that the witnesses have set aside ends at home (W63, W215).** In seed 8320448 the two "confirmers" were plain servers whose templates ignored our join, and which merely told the state there.
That now counts only while nobody denies the join. We did not make it an abstention, or a join among plain peers could stay in doubt for good after a change that we lack.
A confirmed join that is denied by a server which could kick its user ends in a leave, whether or not they could join again.

**A crowd of heads is merged without a rest (W76).** Only a server that has seen nobody else cite those heads goes on at once, or a flood would have every server sign.
The state is [flagged](merging-forks.md#a-crowd-of-heads) meanwhile. [No rule](bugs/a-valid-head-waited-for-the-whole-crowd.md#what-cannot-be-fixed) makes two servers agree before the merges.

**Leftovers of failed joins are found in large rooms too (W160).** A cursor over every stored event would read 400,000 at each return to the largest room. They can only be among the events that were stored just before the join,
or in the state at the previous one, so only those are read.

## The greatest depth

At 2^53 - 1 every event states the same depth. Nothing then seemed older than our join, so one crossing message had 20,000 old ones fetched, in over 1,000 requests, and counted as unread.
About ninety other places compare or sort depths.

| | |
|---|---|
| Let a tie at the cap pass in `JoinBoundary` (not built) | It mends the one case, and leaves the order of history, of one sender's messages, outlived heads and expiry. |
| A type for depths, with a comparison that may be unknown (not built) | Each of those places would need an answer for "unknown", and most only order work. |
| **At the cap, a depth goes on with the event's time** | One function. The engine must already withstand false depths, and a wrong clock is one more. |

Three things need care. The wire and the boundary's record keep the stated depth, since a larger number cannot be signed. "So many generations later" has no meaning there, and
`depth_after` answers "any time later". And depth and time are no longer two claims, so a clock that is behind ours makes news seem old. An event that follows our join is therefore news whatever it claims.
If its parent is missing too, it is still taken for a boundary event, and its parents come by backfill.

A clock that was ahead does the opposite, and makes history seem new. In seed 2000807 a fork led a newcomer to such messages, and its sync had them after their sender's later ones.
No walk can tell, since the events between them and our join are not held. So if we joined at the cap, a fetched event enters a timeline only if one of its nearest 64 ancestors has done so since.
Any other still notifies, and clients find it in a gap. The price is that the same goes for a fetched backlog whose beginning is missing, until it cites an event that was pushed.
An event that is pushed, or that follows our join, is still compared with its sender's last by time alone. So by the code, a clock that is set back between two messages of which the later overtakes the earlier still breaks their order.

A sender's clock can be set back between two messages, and the earlier one then seems the deeper. Across a gap it came into a sync after the later one. So at the cap the graph must show that the sender's last event does not
descend from a new one, and "unknown" keeps that out of the timeline, at the price of a `limited` sync. To walk from the sender's last event alone would answer "unknown" for everybody who has been silent for 1,024 events. Two things spare that.
News is seen to be no ancestor of the heads, which takes only the events that crossed it. And no walk goes behind the first bridge whose gap is still open.

One case is left: a message whose parent does not come, by a sender whose last event has all its ancestors since our join. It is news, unless it is a postdated ancestor of our join, and only its parents could tell.
To hold back every such message would stall the timeline at each gap.

## What the simulator says

| seeds | before | after |
|---|---|---|
| from 1000, with `greatest-depth` | 4 of 20 broke `order` | 0 of 50 |
| 752046 (W79); 8320448 with `join-rules,visibility,quarrel` (W215) | both fail | both pass |

The later build has other changes too, and a seed can go another way on it. So each of those two also has a test that fails without its fix.

## What is left

The walks that carry something along, or go on over several turns, keep their own code: superseding heads, anchors, crossed redactions, filled gaps and what a peer lacks.
So does the one that finds a raced head's successors, which stops only where both depth and row say so.

## What failed

A sender's order was first judged by the plain walk. An ancestor of our join always has missing parents, so the answer was "unknown", and two tests showed it after its sender's later message.
That caller now asks only for a way through events that are not older than our join.

We deleted the tie-break by time in the replay of a told state, as no longer needed. A test holds every depth one below the cap, so it is back.

## Two places that did not ask

**An outlived head was looked at only when a power event came.** Three seeds in 1,509 of `tests::told_gaps` lost a true change, and we first blamed the guard on told states. But the told state was intact.
The head from before the gap had an unban, and was harmless beside the demotion of its sender, since both states had it. The user's join then put that slot in conflict, and room version 12 replayed the demotion first.
Such a head is now looked at again at each change of state.

**An ancestor of our join was tested for soft failure.** The audit's `rewinds` lacked a message in a scroll (seed 4202). Its sender's clock was ahead, so it did not seem older than our join, and it came under partial state.
Re-authorization held it against the state at our join, in which its sender had left and been invited again, and hid it after backfill had passed. It now walks from the join first.
