# One writer for each room; a sync is the difference of two marks

## The writer

A room's logic is one synchronous struct, `Engine`, with no clock, socket or task. A small loop runs
whatever calls have queued up, commits once, publishes a `Status`, and only then answers. Locks around
shared tables were the alternative. With one writer, "durable before visible" is the shape of the
loop and not a rule to remember, and tests drive the very same code with no runtime at all.

If a commit fails, the engine is thrown away and loaded again from disk. Undoing changes in memory
would be a second code path that runs only when the disk is full. Loading costs the room's servers and
pending events, not its members.

The engine never fetches. It lists what it *wants* and the *edges* where it needs a state, and
federation works those lists off. Only pushed events that must wait are saved, since only they were
acknowledged; the wants come back by themselves after a restart.

## Marks

Each commit that changes what clients see writes a *mark*: the end of the room's log and the root of
its current state. A sync reads the marks at two positions. The timeline is the log between them, and
the state is the trie diff between them.

The usual design is a stream of state deltas beside the events. Every way in which the state can
change without a timeline event (a merge, a soft-failed head, the end of a resync) must then remember
to write its deltas, and the end of a resync would write 290,000. A diff of two roots cannot forget.

## The log

Every placed event takes a row, even a rejected one, and a row is *live*, *quiet* (in `/messages`
only) or *hidden*. A correction changes that one column, so an event that turns valid has a place in
history and never enters a sync late.

Each stay in a room gets 2^40 places, with live events counting up from the middle and backfill
counting down. History missed between a leave and a rejoin therefore lands between the right
neighbours, without ordering anything by the sender's own `depth`.
