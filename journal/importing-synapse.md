# A room is imported with Synapse's verdicts and states

## The problem

A server's name cannot be changed, so an operator who cannot bring Synapse's rooms along cannot adopt Wade. Synapse's database has the events, and also
what it concluded about each: a verdict, and the state after it. Either could be the source of truth. And clients that stay logged in go on presenting Synapse's tokens.

## Options

**Replay:** give each event to the engine as a peer's would be given, and take Synapse's state only where a parent is missing. It trusts Synapse least, and `wade import` already works so.

**Copy:** take Synapse's verdicts, states and heads, and work out only the current state, by resolving the heads.

Both were built. The replay is the commit "import: replay events through the engine if REPLAY is set, to compare the two ways", and the next removes it.

| | replay | copy |
|---|---|---|
| 126,004 generated events, two runs each of a debug build on a busy machine | 11.3 s and 16.2 s | 10.9 s and 11.4 s |
| memory, and the database afterwards | 119 MiB, 36 MiB | 114 MiB, 36 MiB |
| rooms of a real Synapse 1.145 whose state was the same afterwards | 8 of 9 | 9 of 9 |

The ninth was a restricted room of version 8, in which a moderator had redacted a join. After a week, or at once in this run, Synapse erases a redacted event's content from its database.
In version 8 that takes away the field by which the join was allowed. So the replay rejected the join, and the member was gone from the room.

## The choice

Copy. **Synapse's database no longer has all that its verdicts rested on,** so they cannot always be reached again, and a move must not change who is in a room. Speed did not decide it.

- Each event is still checked against its own auth events. Where Synapse has accepted what we would not, its verdict stands, and the report says so.
- The check of the current state is a real one: our side comes from the state groups at the heads and our own resolution, and Synapse's from another table.
- Synapse's heads leave out soft-failed events, and [ruling 3](../docs/rulings.md) counts them. The imported ones are kept like events from below a join, which count once something cites them.
- Wherever Synapse has a gap in its history, a new participation begins, so that backfill puts the missing events in their place.

**Synapse's stream orderings become our first stream positions.** The import reserves them, and writes a room's mark at the position of each live event. So a token of Synapse's is simply
a token of ours, and so is its record of what a bridge has been sent. Two other ways were not built. Answering an old token as a first sync would show each room's last messages again, and a bot would obey them twice.
A table from orderings to rows would have needed a second path through sync.

## What it costs

One run each of a release build, on a busy machine. The events were generated, and laid out in Synapse's tables as Synapse does it.

| from | to | events | time | memory |
|---|---|---|---|---|
| SQLite, 1.9 GiB: one room of a million events and 20,000 members, and 2,000 small rooms | SQLite, 378 MiB | 1,260,004 | 123 s, or 10,000 a second | 139 MiB |
| SQLite, a tenth of that | SQLite | 126,004 | 10.8 s | 96 MiB |
| PostgreSQL, the same | SQLite | 126,004 | 11.7 s | 65 MiB |
| PostgreSQL, the same | PostgreSQL | 126,004 | 13.5 s | 132 MiB |

That includes building the index for threads and search. The profile is flat, and one thread does the copying. Memory holds one commit, caches of fixed size, and the largest single state.

## What failed

- We guessed that a state event without `replaces_state` might simply lack the record, and took the state before it from the member event that it cites. A random graph showed a join that cites
  a membership which resolution had dropped. The guess is now made only for backfilled events, whose record Synapse may really lack.
- Each new participation wrote again the last event of every sender so far. With 300 gaps in one room, memory rose to 232 MiB. Now each is written once, and a debug build takes 166 MiB.

## Whether it still stands

It does. It has not met a database that is years old, or one that Synapse's state compressor has rewritten.
