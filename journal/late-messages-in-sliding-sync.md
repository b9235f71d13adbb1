# A sliding client's first page reaches the late messages

## The problem

A message that comes too late for a timeline is put in its place in history, and the next sync is `limited`. A client of `/v3/sync` fills that gap up to its last token, and so is given just what it lacks.
Sliding sync has no such token. The audit's client scrolls back until it meets a page of which it knows every event, and stops. In three runs of about thirty it never got 3 to 13 messages, which lay behind such a page.

## Options

Only the last was built. The others were weighed by reading.

| | |
|---|---|
| Put the late messages in the timeline | Answers would come before their questions. |
| Send the room as `initial` | It is the protocol's way, but helps only a client that then drops its history, and repeats the required state with each notice. |
| Have the timeline reach back to them | Up to a megabyte every 5 s, also for a room that is only in a list. And it repeats events. |
| Leave the known events out of the pages, as `to` does | A client that drops its timeline at a gap would lack those. |
| Lengthen a page only if all its events are known | We do not know that. The client may have paged through earlier late messages, or have come down from a later gap. |
| **The first page goes back to the earliest late message** | It costs nothing until the client scrolls, and suits both kinds of client. |

`prev_batch` ends with the earliest row that the notices are about. A page from it without `to` has its limit raised to reach the first late message from that row on.

## The price

That page is longer than its `limit`, which the specification calls a maximum. So `/v3/sync` gives no such token.

## What is left

A page has 1,000 events at most, so beyond that the room is now [sent as `initial`](places-in-history.md#sliding-sync). A new connection has no position, so a client that keeps its history across connections is not led to what came late between two.
