# A gap of any length closes

## The problem

A plain peer serves a gap only from its newer end, and we can add events to the graph only from the older. We kept all that
lay between in memory, under the same quota as pushed events. After about 17,000 events the quota refused the very event that
all the others were waiting for, and the room stopped for good. Two members could bring that about on purpose.

## The options

| | |
|---|---|
| Bridge at the oldest pending event when the quota is full. | It takes a peer's word for a state that we could work out, and the rest of the gap never reaches a sync. |
| Forget the middle of the gap, and fetch it again. | Twice the requests. |
| Keep the middle on disk. | It is there already, since an event is stored as soon as its auth events are. |

Only the third was built.

## The choice

**A fetched event is never refused for want of memory.** Fetched events have an account of their own, so nothing that is pushed
can keep them out. It is kept within bounds afterwards, by [the shelf](../crates/wade-rooms/src/engine/base/agenda/shelf.rs):

1. Beyond a weight of 2,048, the stored events that only wait for their parents are *shelved*. Each leaves a bit in memory, and an entry
   under one of its parents on a page that goes to disk. It comes back when that parent is added to the graph.
2. If more than 20,000 are left that lack something themselves, the newest of whoever has most make way. A stored one is
   postponed until there is room, and any other is fetched again. The oldest stay, so each gap goes on closing from that end.
3. While any are postponed, all that has got what it lacked is shelved, and at each review the heaviest payers make way once more. The first
   version lacked this: what stayed in memory waited for what was postponed, and that for memory. A gap of 100,000 events showed it.

A restart forgets the shelf, and walks back from the pushed events through what is on disk. That costs no request.

A gap may be endless, so one member may give us 1,000 MiB an hour for a room.

**A full quota of pushed events does not wait for itself.** The last event of a refused transaction is kept as if fetched, and
what it lacks is sought. When it comes again it needs nothing. Any of them may lead nowhere, so a server's last four are kept, and 16 in a minute. A plain server repeats a refused transaction and sends nothing
else, so its EDUs are taken in any case, and after a minute the busy room's events are refused one by one in a transaction that succeeds.

## What gets no further

| | what happens |
|---|---|
| Nobody serves a parent. | After a minute we ask for the state before its child. |
| That state is denied. | The messages that follow are shown early. After a minute we ask about its children. |
| Theirs is denied too. | After a minute we also ask about the newest descendant. |
| Every request for a state fails in some other way. | After five minutes that counts as a denial, except for the state at our join. |
| An ancestor is served, but its own are endless or its auth event is withheld. | After two reviews, a minute or two apart, we ask for the state before each server's first event that still waits. While over a hundred ancestors come between two reviews, [from that event's sender or from moderators' servers](bugs/endless-ancestors-held-up-the-state.md), we wait for eight. |

## What it costs

A shelved event is read from disk once more. Shelved messages are not shown early, so if later ones pass the gap, more of them go only into `/messages`.
An honest gap that takes over eight minutes is bridged at its newer end while it is still being fetched. Messages in it may then
soft-fail if their senders have since left, and are shown once it is filled.

## A hundred thousand events

`away-for-long` first ended with 21 entries of the state wrong and 13 messages not shown, and a second run with 297 and 83,000. The lab had audited too soon.
It counted a server as settled once it served every event, and in the second run over 20,000 of those were still pending, and were being added at 450 a second.
It now also waits, within the same timeout, until clients have had no news for five seconds.

One run since, on a busy machine, kept every promise. The server caught up four minutes after its restart. Its memory stayed level at 574 MiB while the last
50,000 events came. The earlier runs took 922 and 891 MiB, of a small server's 1 GiB, and we have not found what takes so much.
In a room of a few servers, `a_server_that_was_away_for_a_hundred_thousand_events_gets_them_in_bounded_memory` has measured 81 to 102 MiB, so the length of the gap alone does not.

## A million events

In a room of four servers, two were down while one user sent messages, and came back to a new one after the sender's server had died. Each figure is the peak of one run of an optimized build, with SQLite on a RAM disk.
After the million, both logs were as long as their peers'.

| messages missed | with extensions | without |
|---|---|---|
| 100,000 | 128 MiB | 132 MiB |
| 1,000,000 | 163 MiB | 159 MiB |

So the length of a gap does not exhaust the memory. That says nothing of a huge room, or of one whose traffic goes on.
