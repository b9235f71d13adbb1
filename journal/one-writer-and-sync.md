# One writer for each room, and a sync is the difference between two marks

## The problem

Nothing may be shown or acknowledged before it is on disk.

A client's state must also end up as the server's, and three things here change the state without a timeline event to
say so: resolution, a soft-failed head (ruling 3), and the correction that ends partial state. A sync built from "the
state events since the token" needs a special case for each.

## Options

None of the rivals was built.

| question | rejected | chosen |
|---|---|---|
| Who changes a room? | Any task, with locks around shared tables | One writer, so that "durable before visible" is the shape of its loop and not a rule to remember |
| What if a commit fails? | Undo the changes in memory: a second code path that runs only when the disk is full | Throw the engine away and load it again, which costs the room's servers and pending events, not its members |
| How does a sync find state changes? | A stream of state deltas, which every kind of change must remember to write. The end of a resync would write 290,000 | A diff of two state roots, which cannot forget |

### For a client without `state_after` (`54c7d69`)

Such a client applies `state` and then every state event in the timeline, so the timeline has the last word. If a topic
arrives late and loses in resolution, no `state` section can undo it.

- **Correct it in the next sync.** The client is wrong meanwhile, and the server must remember the
  debt, since the room itself has not changed.
- **Leave the event out silently.** The timeline then has a hole that nobody is told of.
- **Repeat the winner after it.** That shows an event twice.
- **Start the timeline after the loser, and mark it `limited`.** Clients do not take state from
  the events that they page back to.

## The choice

A room's logic is synchronous, with no clock, socket or task (`28e3402`). A small loop runs the calls that have queued
up, commits once, publishes the room's status, and only then answers. The engine never fetches: it lists what it lacks,
and other crates work those lists off.

Each commit records a mark for its room, the end of the log and the root of the state, and a token is only a stream
position. An entry is the log between two marks and the diff of their tries. The three silent changes of state are then
one case, and an answer depends on nothing but the token, so lost answers and restarts need no care.

- **Memberships keep no past.** A record can be ahead of the position read just before it. It was
  read together with every earlier commit, so the sync moves its position up to the record's.
- **A new room is on disk before it can be looked up.** Skipping it would move the token past its
  start for good, so the sync waits for it.

No event may be shown twice, and we did not want a record per device of what was shown. None is needed: a room that a
user left was shown up to their leave or ban, so the timeline of a room that they enter stops, limited, at the last such
event before the token.

The one thing kept per device, in memory, is which senders' member events it has. That is trusted only when the device
returns with the very token it was last given. Otherwise it is dropped, which costs bytes and nothing else.

Every event in the graph takes a row, even a rejected one, and a row is *live*, *quiet* (in `/messages` only) or
*hidden*. A correction changes that one column, so an event that turns valid has a place in history and never enters a
sync late.

Each participation in a room gets 2^40 places, with live events counting up from the middle and backfill counting down.
History missed between a leave and a rejoin therefore lands between the right neighbours, without ordering anything by
the sender's own `depth`.

### When the room turns full (`54c7d69`)

When a room turns full, the diff between its two marks is nearly every member. A lazy client wants none of them, but the
few that it has may be wrong.

It can have got a member in two ways: from the partial state, or as the auth event that a sender cited. The second is
easy to miss, and is the one that matters: a banned user's old join is in no state of ours. So the crossing sync diffs
only what is not a member, and then looks up in the full state each member of the partial state and each member that the
participation's events cite. Only those that differ are sent. Citations are read from the events' summaries, without
parsing JSON.

Measured on a room of 239,385 state entries, after 33,690 events under partial state, three requests each, on a machine
with a load average near 80 on 32 cores:

| request | time | answer |
|---|---|---|
| lazy initial sync | 2 to 7 ms | 16 kB |
| lazy sync across the correction | 250 to 490 ms | 13 kB |
| `/joined_members` | 1.1 to 1.4 s | 19 MB |
| `/state` | 1.6 to 2.1 s | 85 MB |
| eager initial sync | 1.4 to 1.9 s | 75 MB |

The crossing follows the traffic during partial state and not the members, and each device pays it once. If resyncs stay
long, the room could work out the corrected members once for all devices.

## What failed

We first started an older client's timeline after the last state event that had lost, and took that case to be rare.
While a contested fork arrives, nearly every sync has a loser near its end, so such a client saw almost nothing, not
even its user's own messages. In one `deep-fork` the four clients, two of them of that kind, were shown 124,103 events
of 146,080. Now only the losers are left out (`b133446`), and the same seed showed 139,668 of 146,188. The timeline is
still `limited`, and paging back finds the losers that precede its first event.

The large answers hold four bytes an event and read the events while they are written out. We took the eager sync to be
streamed because it used the same list as `/state`. The server's peak memory said otherwise: 62 MiB after `/state` and
337 MiB after the sync. serde's `flatten` copies a struct variant into memory before writing it. With a newtype variant
the peak stays at 62 MiB.

## Whether it still stands

Yes. A sync now visits only the rooms that [an index of changes](the-index-of-changes.md) names.
