# Nobody waits for a third server

## The problem

The lab's scenario [`wild`](../docs/scenarios.md#wild) draws a room, its servers and its faults from a seed, and fails any wait of over
3 s between servers that are up and connected. On quiet machines 19 of its first 30 seeds passed (`0a5b72e`). The other eleven
lost nothing and ended in the right state, but somebody waited: for live messages, to be heard after a join, or to read after one.

Each wait that we traced was between two servers that could reach each other, on account of a third that was slow, silent or lying.
The rule is that **a third server may delay only its own events.**

## Where the rule was broken

| who waited | for which third server | now |
|---|---|---|
| every reader | one that had an ancestor of the next message, or the key to it | A message is [shown early](showing-messages-early.md) after 1.5 s, whatever it waits for. |
| every change of state | a dead one, whose event the room had built on and whose key nobody had | Once the search for the key has failed, we ask for the state before the event's children. |
| a newcomer's first words | a neighbour or a delegate that did not pass them on | During partial state we push to each server ourselves, if there are no more than 512. |
| the same | a resident that left servers off its list | Up to three Wade witnesses are [asked for theirs](../docs/extensions.md). |
| two servers on the small side of a partition | their neighbours in the gossip, which are given up only after 30 s | While a neighbour has left one of our events unanswered for 0.7 s, we push to each server ourselves, if the room is small and not busy. |
| an event that we push ourselves | a delegate that had the peer's earlier events, and reports only when its slowest peer has answered | We take those back, and push them too. |
| a send after a restart | the owner of a key that an event in the backlog needed | To have seen a peer's whole backlog is enough to know that none of it is ours. |
| the same, on a slow link (`wild-short`, seed 7: 6 s) | all those whose events were in the backlog | A Wade peer says with its heads whether any of the backlog is ours. |
| a second user after a lost disk, through a plain resident (seeds 72 and 78: 18 s) | the dead, whose keys the resync was seeking | When such a user sends, the resident's `make_join` shows whether it counts a join of theirs, and if so they join again. |
| a newcomer's first reading (seed 9009: 4.6 s) | a resident that was paused before it had told the room of the join, so that nobody pushed us anything | When a page of its feed is a second late, we push our join ourselves. The slowest join of that seed then takes 2.2 s. |
| the same, in `chaos` | any absent server with an event in a page of the feed, which waited a second for its key | A page [goes on after 400 ms](the-joins-round-trips.md#late-joins-on-busy-machines), and the rest of it follows. |

## Pushing to all

Gossip and delegates are there to save the sender's uplink, and it takes seconds to find out that one of them has failed. In a room
of hundreds the sender can afford to do without them for a moment: we start a cold transaction every 0.75 ms on two cores, so 512 take
0.4 s. The limit was 256 at first. Then in `chaos` (seed 8001, 330 servers) a newcomer's first message reached a plain peer after
3.5 s, during a partition. That fits the 3 s that a delegate has to answer, though we had no log to prove it.

If every server of an overloaded room pushed to all, that would be the end of it. So a neighbour also has three times as long as the
quickest of them took last: neighbours that slow down together are waited for, and one that falls silent is not.

**That was not enough.** With a limit of 512 servers, `peak-300` saturated three machines, and none of its ten newcomers had full state
after 200 s, where they had taken 11 to 15 s. At a cold start no neighbour has answered yet, and on a busy machine one of three is always
slow. Newcomers are few, but late neighbours come to everybody at once. So the rule is now that a server falls back only where all could: in a room of
up to 128 servers and 50 events a second. In larger and busier rooms that wait remains.

## Passing a missing event

This one has a price. If the missing event is an earlier message of the same sender, it is too late for the sync timeline when it
comes, and goes only into `/messages` (limit 7 of [the design](../docs/design.md)).

| option | |
|---|---|
| Never pass a missing parent | What we had. One event that a peer withholds stops a whole timeline for a minute. |
| Pass it after the 700 ms that a state gets | Tried before, and [given up](showing-messages-early.md#what-failed): a short backlog is still on its way by then. |
| Pass it after 1.5 s, but not while all that waits came from one server | Chosen. A few hundred events can be fetched in that time, and a conversation between two servers keeps every message. |

To pass a lone server's backlog too was tried again once a gap made a sync `limited`. It is one condition, and it does show the live message. But that message's sender
wrote the backlog, so whenever a parent is 1.5 s late their earlier messages leave the timeline, and a bridge gets them after the later one. Limit 7 allows that, and it is a worse
wrong than the wait. Nor would it help while the live message is still behind the backlog in its sender's queue. So it was taken out.

While other servers' messages are being shown, the gap is most likely closing, and the wait is up to 2.4 s. In `raid` a newcomer's
join feed takes about two seconds, and with 1.5 s both runs lost some messages from a sync.

A newcomer has spent part of its 3 s on the join, so its first messages wait only until 2.2 s after the user asked to join.
That ends once the user has been shown a message from beyond the servers that they joined through.

## What came of it

| build | seeds of `wild` | passed | |
|---|---|---|---|
| `0a5b72e` | 1 to 30 | 19 | |
| with passing missing events, and a newcomer's own pushes | 1 to 30 | 28 | 20 had the small side of a partition. 30 drew a stall that hid a lie, so it had no verdict. |
| with the fallback | 15 seeds from 71 to 86 | 13 | 72 and 78 had a second user after a lost disk. |
| | 87 to 101 | all | |
| with that user joining again, on a machine with three times as many tasks as cores | 22 seeds from 101 to 126 | 18 | The four failures are below. |

The other rows are from quiet machines. Seeds 30, 42 and 47 also showed forged events in `/messages`, which was [a bug](bugs.md) of its own.

## What is left

Every failure that remains is on a server that has lost its disk and joined again.

- **Joining a second user again is only half a cure** (seeds 72, 122 and 123). It waits for the resident, which may be paused, and the join is a change of
  state, so it waits for its parents: 7 s in a partition, and 87 s on a plain server whose peers kept citing old parents. So now the user's old member event
  goes straight into the state that our own events cite, and we sign the new join ourselves, on our own heads. Only the wait for the resident's answer is left.
- **A user who is not a member waited for full state** (72, 102, 123). To refuse on the resident's word alone would be to trust it alone, so [the witnesses are now asked too](bugs/a-non-member-waited-for-full-state.md).
- **So did a ban of an omitted member.** A Wade resident is now [asked for that one member](../docs/extensions.md). A ban that cited no member event would be valid
  too, and would need no resident. But resolution could then order an earlier kick of the same user after it, which would undo it.
  An invite that cited none would reach a user who may be banned, and nothing could take it back once full state had rejected it. So through a plain resident both still wait.
- **A join over a link of 400 ms** took 3.8 s (112). It needs nine round trips.

## Waits that were kept

| wait | what it buys |
|---|---|
| A rejoin through a resident that is behind | A join beside its user's leave [can lose later](rejoining.md). |
| A second user's join, for its ancestors | That resident's word [cannot make it a head](bugs/another-users-resident-silenced-us.md), and a second join [can undo a kick](bugs/a-second-users-join-waited-and-failed.md#what-failed). |
| Reading, if a plain resident is up and does not announce our join | From here that looks like a quiet room. To end it we would push every such join to every plain server, which they do not expect (ruling 10). |
| A silent delegate | It looks like a slow one. Without the wait every message would be sent twice. |
| Changes of state behind a moderator's endless ancestors | An honest long gap looks the same, and to fill it takes nobody's word. |
| Two minutes after each unusable older state, once that at our join was unusable too | Where keys are lost, honest older states are unusable as well, and each is a whole download. |

A model took out five of the waits, one at a time, and put each back.

| change | what came of it |
|---|---|
| A message passes a lone server's backlog | The live message is shown in time. But `in_a_conversation_with_one_server_nothing_passes_its_backlog` fails: the earlier ones leave the timeline. |
| A further join counts on any resident's word | The join is prompt. But `another_users_resident_cannot_hang_our_messages_on_an_invented_parent` had not passed after a minute. |
| We always push our own join after a second | The room hears of the newcomer. But that is a request which ruling 10 forbids, and it was not run against Complement. |
| A page goes on without a state that takes over 2 s | The scroll still took over 4 s. And a slow peer would [open what a lost setting had closed](bugs/a-long-history-hid-a-setting-that-lost.md). |
| A further join passes a pending kick | It counts at once, and the engine's tests of further joins show no leak, so that wait may be needless by now. The simulator found [that leak](bugs/a-further-join-led-our-messages-past-a-kick.md), and was not run on this change. |
