# An old event is fetched by its ID, and gets no row

## The problem

A pin, a link, a reply and a thread all name an event by its ID. If that was from before our join, `/event` and `/relations` said 404, and `/threads` left the thread out,
so a newcomer saw neither a pinned message nor new replies to an old root. `/context` extended history from its end for 20 pages. That reached 2,000 events, which
are seven seconds of the busiest room, and an ID that exists nowhere cost those 20 pages each time.

## Options

Only the last was built.

| | |
|---|---|
| Raise the 20 pages | The cost grows with the event's age. |
| Give the event a row by its depth, as Synapse does | Rows are numbered without gaps, and the index, tokens and expiry rest on that. Paging would also pass silently over all that was not fetched. |
| Use the empty stretch of participation 0 | The event would need a second row once backfill reaches it, and all that asks "has it a row?" would have to tell the two apart. |
| Pass the peer's answer on, and keep nothing | Each look costs a request, and a pin is gone whenever the peer is. |
| **Store it, judge it as history, and note the outcome beside it** | The log does not change. A row that backfill gives it later overrules the note. |

## The choice

Such events are an *excerpt*. They come by `/backfill` with a limit of 1, and not by `/event`, since only that answer says whether a Wade peer rejects the event.
The same function judges them as any page of history, so the same states are asked for, and the same function decides who reads. What was judged under partial state is judged
again when it is next paged through under full state.

**What follows the event matters too,** since its edits and earlier replies are there, and no request lists an event's children. So `/context` and `/relations` go on to ordinary backfill if the event is within about 1,000 rows.
Further back, a thread has its root and all replies since our join, and the earlier ones once somebody scrolls to them.

**Paging goes by the graph.** A token names a *cut*: some events, which with their ancestors are before it. It can have hundreds, so it is saved and the token has its number.
Backwards is one `/backfill`. Forwards there is no request, so we ask `/timestamp_to_event` for an event about 32 ahead, and walk back from that until we meet the cut. Dates only choose where
to begin: the graph decides what is in the page. If no peer answers that, ordinary backfill comes to meet the user, who gets empty pages meanwhile. Once the cut has rows, the token becomes an ordinary one.
At first that skipped two of 1,500 messages in a graph three wide: they were beside the cut, and before it in the log. Those now get a page first.

**An ID that exists nowhere** costs one small request to each of at most five servers, and then none for five minutes. If no server answers, the 404 says so, and is not remembered. At first we gave 502 there, but whoever polls for an event that is on its way expects 404.

| in a history of 1,500 messages | requests for `/backfill` |
|---|---|
| `/event` for the 101st | 1 |
| `/context` for the 201st | at most 4 |
| four old threads and an invented root | 5 |
| `/event`, `/context` and `/relations` for an unknown ID | 1 in all |

## What to mind

Clients poll `/event` for events that are on their way, and Complement fails on a request that it does not expect. So nobody is asked for an event that is pending or is being sought. An answer that
does not seem older than our join is not stored either, since news must come as news.

A message that was redacted before our join comes without its content, and without the redaction. We do not ask other servers for the content, as a scroll does: that would undo the redaction.

Once a room's events have begun to expire it has no excerpts, since the event may be one of those.

That an excerpt lacks its edits from before our join is a limit of the protocol. A history with an edit a million events later, and one without, answer every request alike until those million are fetched.
The specification allows for it ("Aggregations of child events"): "if the server is missing portions of the room history then it may not be able to accurately aggregate the events."
Wade servers could tell each other an event's children, which is not built.
