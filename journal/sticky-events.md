# Sticky events

Calls now keep their members in messages that every member must get for up to an hour, whatever its timeline holds and whenever it joined. Without them, matrix-js-sdk 45 in that mode never saw even itself in a call.

## Where the list is

| option | why not, or why |
|---|---|
| Search the last hour of the log at each sync | That is a million events at the peak. |
| A table that the indexer fills | It lags by half a second, so a token can pass an event before it is listed. Each room of a sync would cost a query. |
| **A bounded field of the room, saved with each commit** | It is in the room's status, so a sync reads nothing more, and it is exactly as durable as the events. |

Only the last was built. An event's row does not say when it is news to a client: backfill gives one an old row, and an intact copy can come after a redacted one.
So each time that a sticky event is shown, the mark's count of notices goes up, and a sync has those between its two counts.

The list holds 512 events or 2 MiB. Over that, the server that has most loses the oldest event of its user who has most, so a flood expires only itself.

## Across a join

Each server pushes its own to a newcomer, as the specification asks, and the newcomer takes them as any old event. They do not go through the outbox, whose stretches are owed to all members alike.
Nothing is saved of that push. The room knows when each server came, so a start repeats it. An event that is a parent of the join gets no row until backfill reaches it, so it starts one.
Every event is written with both `sticky` and `msc4354_sticky`, since today's Synapse and clients know only the second.
