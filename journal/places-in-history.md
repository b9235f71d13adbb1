# Unread counts go by places in history

## The problem

The log has events as they came. Since [the present is read first](the-present-first.md), a night's messages follow the morning's there. Testers showed a dozen wrong answers from readers that took the log's order
for history's, or that searched a bounded number of rows for the difference: 64, 20, 10,000 or 20,000.

## Options for the counts

What is unread is a set of rows for each user, and a receipt is one row. Only the last option was built. The others were weighed by reading.

| | |
|---|---|
| Move a receipt on as late rows come | One number cannot say "the gap's first third, and not the morning". |
| Keep each unread row's place with the user | 24 bytes a row, so 2.4 MB for one user in one room, where the set takes a few bytes. Rows also move again. |
| Ask at each sync which rows lie before the receipt | That reads the whole gap each time, for whoever has read it. Asking for the rest reads it for whoever has not. |
| Reserve rows for the gap before the present | Its length is only a witness's word, and a token could no longer say what is new. |
| **Keep the sets, and compare only the late rows, each once** | A user without an unread late row pays nothing. |

A receipt's row is now the last up to which *all* rows are read. For a late event that is the row before its anchor. The rest follows from the receipt's event and position, so nothing new is stored, and earlier receipts stay valid.
A late row is compared when it comes, when the user sends a receipt, and when it moves. An index on the moves' positions says which have.

**A live event counts where the timeline has it.** A join from within a gap is live, and so can be the last event that a client shows. If its receipt went by its place in history, the room could never be marked as read.
The price is that reading that join in a scroll also reads the messages that the timeline had before it.

**What comes behind a receipt is still pushed.** The first plan dropped such plain messages altogether. But we cannot see a mention in an encrypted message, and its reader has never seen it.

## Sliding sync

The plan was to send a room as `initial` whenever a late row lies behind what its client has. That would repeat the required state and empty the client's cache every five seconds, where
[the first page of the gap](late-messages-in-sliding-sync.md) already reaches the late messages. So it is done only if that page may be too short, which is so after every long gap.

## Whether the present is still read first

It was to be turned off by default if any tester's case that needs it still leaked or answered wrongly. With this change, [the gate](one-gate.md) and the wait for the present, the fourteen that we played hold,
so it stays on. Turning it off would have brought back a wait of 42 s behind 150,000 events. A very large `federation.long_gap` still does that.

## What it costs

Single runs of debug builds on three cores of a very busy machine, after a gap of 20,000 messages in a room that is then quiet.

| | before | now |
|---|---|---|
| filling the gap | 1.8 s | 2.2 s |
| the user's first sync, which counts | 331 ms | 292 ms |
| a further sync without a token, the median of five | 11 ms, with an empty timeline | 24 ms |
| the sync after a receipt for the gap's middle | 12 ms, with a wrong count | 85 ms |
| a send, the median of 101 | 4 ms | 6 ms |

Single runs cannot tell the first and the last row from noise. The third and fourth grow with the late rows that are unread or follow the timeline's start, and not with the history.

## What is left

- A row that moves after its notice changes a count without waking a sync.
- A losing change whose winner the client has already is left out of a timeline, and is in its gap only if it comes first.
- A fetched message with a slow clock, from beside a join through a plain resident, is taken for history.
- A restart forgets a reading, so the rest of its gap may be sought from the far end. A closed room's witness is asked ten times a second during the fill. Neither was played.
- The simulator does not assert that each event comes in a timeline or a gap, and does not compare the counts with a count from scratch.
