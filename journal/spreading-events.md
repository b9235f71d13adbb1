# Whatever a server has spreads, whether or not it is in the graph

## The problem

Repair compares heads, and a head is an accepted event in the graph. But the only copy of an event may be something
else: rejected, waiting for a lost ancestor, or left over from before its server rejoined. Each time the simulator lost
such an event, we added a way to send it again, until there were six. Seeds still failed: in 700014261 a rejected event
did not spread, and in 700017749 a joiner never pushed its own join. Reading the code showed that a rejoin also dropped
pending events that we had acknowledged.

The mechanisms had costs of their own. One of them had a resident push to the whole room whatever a rejoining server had
sent among the last 4,096 events, so a member could have its events broadcast again by joining again.

## Options

| | |
|---|---|
| A seventh mechanism | It cures its own seed. |
| Set reconciliation (not built) | Each pair's sets differ by what came before their joins, so the scope of the set is the old problem. |
| Version vectors (not built) | Plain servers have none, and an old disk uses a number twice. |
| Push every such event to each peer (built before, deleted) | About a mebibyte for each peer, and one server's flood pushed out the others' events. |
| **Name them beside the heads** | A few IDs in an answer that is sent anyway. |

## The choice

A *tip* is an event that came as news and has no child here (`b7daf84`). The answer to a comparison of heads names our
tips, and the asker fetches those it lacks, and then their parents. A plain peer cannot be asked which it has, so it is
pushed each tip once. A peer that refuses a comparison because it has not heard of us is pushed our heads, which lead to our join.

Anybody can sign an event that is rejected, so tips are bounded:

- A server that is or was in the room can have 32 tips that are pending and 256 others, and there are 512 of each kind in all. The server with the most gives way,
  and its oldest becomes a [spare tip](bugs/only-so-many-branches-were-passed-on.md), which is passed on more slowly.
- Other servers have one such share between them, and only for events that their auth events allow, or that cannot be judged yet in a public room. At first they
  had none, but a member whose join is lost or cut off looks like a stranger. That was 5 of 13 failures in 4,600 seeds with deaths.
- A child takes its parent's entry only if both are from one server. Otherwise a flooder could cite a tip and then push out its own child.
- Missing parents are sought for ever, ever more slowly, under the same quota, and the others in turn. It used to be the latest 64.

We have no state for a pending event, so we cannot tell who may see it. It is served only to a member, and only if
history has been shared, or the member has been joined, since before it.

With this rule and those for [merging forks](merging-forks.md) and [who is in the room](who-is-in-the-room.md), the
simulator passed 300 of 300 ordinary seeds under its stricter checks, and 247 of 250 with deaths, quarrels and changing
join rules.

## What failed

**We hoped for less code.** This commit deleted 469 lines and added 662, and the three rules together added about 950
more than they removed. A trial without quotas or privacy limits had taken 184 lines. What did shrink is the number of mechanisms.

**One of the six stays.** An event of our own that comes back from a peer after an old disk still goes into the outbox
again. Without that, a plain peer that missed it would wait for a repair round.

**A join can survive as nothing but an auth event.** In seed 2455 with all twists, a message's parent was lost, and
every server held its sender's join and never added it to the graph. When no peer knows the state before an event, its auth events are now added like news.

**A server that had left kept the last copy to itself,** in 2 of 400 seeds with quarrels or changing join rules. Nobody asks a server that
is out. At first it went on comparing heads with Wade servers for an hour. That was a patch: an outage of two hours beat it, and
so did a room of plain servers. Now the rounds never end. They visit one peer at a time, push it our tips, and pause for half of the
silence so far, without the usual limit. That is under 60 rounds on the first day after a start, and under 40 in the rest of a year.

**The only copy of a change of state can come with a join,** whose resident then dies with the events in between. It is no tip, and the
others may not even know that we are there. So a server that denies our join is pushed the join, our heads and the last 20 changes of state before it.

## A tip from before our join

Once [who reads followed from a state](who-reads.md), the audit's `backdating` broke `held` on four runs of four. A message on old parents had reached a newcomer alone, and never reached the older servers.
We blamed one circle: no peer can tell the state before an event that it lacks, and none is given an event whose state is unknown. Asking at the message's parents (`53a294a8`) left three events of six.
The debug logs then showed that all of the lost events had got their states, from the room's short history. There were four causes, and that circle was the least of them.

| cause | cure |
|---|---|
| Backfill took each event that it passed off the list of tips, even one to which nothing leads. | Only an ancestor of our join leaves the list. |
| Only the answer to a comparison named tips. So an older server heard of one when its own round came to the newcomer, and in a quiet room each round waits up to five minutes. | The request names them too. The holder's rounds are quick, since a new tip is news to it. Such a claim does not hurry the other side's rounds, or two servers that each withhold a tip would never fall quiet. |
| In a long history, the circle. | The parents of a boundary event whose state all deny are followed, and asked about at doubling distances, as for [an old auth event](told-states.md#old-auth-events-whose-state-nobody-tells). It is not served redacted while that may still succeed, since Synapse keeps its first copy. |
| Some tips are stored without a state: what was pending at a rejoin, a backlog, and a peer's old tip. | The state is sought once a server that was there proves to lack the tip. |

| for the last of those | |
|---|---|
| Seek the state of every such tip | Not built. Nearly all are ancestors of our join, each costs a plain peer 19 MB in the full-size room, and Complement's rejoins expect no such request. |
| Give it to any server that was there by depth and time | Not built. That is the guess which leaked. |
| Seek it on demand | Built. A Wade server shows its need by asking for the tip. A plain one is asked for it, eight tips a round, and once for each. |

For a tip, a request counts only if the server seems to have been there.

## A message that only came with a page

In the simulator's seed 4002911 a newcomer stored three messages from a page, whose giver then lost its disk. An ancestor was destroyed too, so they never got a state or a row. They were no tips, and
every request for them was denied for good. A member's request for any held message now [has its state sought](bugs/a-message-without-a-state-was-withheld-or-stripped.md), within a rate.

## Whether it still stands

Yes. An event whose only copy came in the answer to a join that never completed becomes a tip when a later join has full state. Finding it means reading
every stored event, so that is done only while there are fewer than 2,000.
