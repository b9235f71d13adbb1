# Search keeps a Bloom filter for each block of the log

## The problem

Clients search an unencrypted room through the server. At its peak the Riverbend room gets 26 million messages a day, and hardly any
of them will ever be searched for. So what an index costs for each message matters more than how fast it answers. It must also work
on SQLite and on PostgreSQL, and must never find a message that was redacted or withdrawn, or that the user may not see.

## Options

1. **The database's full-text index.** That is FTS5 on one and `tsvector` on the other: two schemas and two ideas of a word, where every
   other statement is shared. It was not built into Wade. Its figures below are from the same texts in a table of their own.
2. **A search library with its own files.** They would be outside the database, so a backup would miss them and a standby would lack them. Not built.
3. **No index.** Reading a million messages for each search is too slow, and any user could ask for it.
4. **A Bloom filter of the words in each 128 rows of the log.** A search tests the filters, newest first, and reads only the blocks that may match.

The test was 200,000 distinct lines of technical English, 12 MB in all, sent as messages into one room. The machine was busy, so the times are hints.

| | filters | FTS5 without positions | FTS5 |
|---|---|---|---|
| on disk, beside 40 MB of events | **1.3 MB** | 5.3 MB | 9.4 MB |
| a word that nobody has said | 5 to 7 ms | | |
| a word in 22 messages | 34 ms | | |
| two words that share 5 messages | 22 ms | | |
| a word in about 800 messages | 301 ms | 0.2 ms | 0.3 ms |

Wade's times are for the whole request. Those of FTS5 are only for counting the matches.

## The choice

The filters (`f9c3b23`). They are a quarter of the smallest real index and are written as one row for 128 messages, by a task that follows
the log outside the room's writer. The same row has the block's range of times, which is all that jumping to a date needs.

The index only says where to look. Each match is read from the log and passes the checks that `/messages` makes, so a redaction, a withdrawal
or a new entry in an ignore list needs no change to the index. Relations and threads are indexed by the same task on the same principle.

One request tests at most a million events' filters, reads at most 64 MiB and counts at most 1,000 matches, and its token goes on from there.
It goes beyond those bounds where the next request could not begin earlier: among blocks that are not indexed yet, or that span its start. Searches have two threads of
their own, so they delay only each other.

## What failed

Backfill puts a room's creation 2³⁹ rows below the rest of its history, and the indexer set out to summarize every block between. The simulator found it, as
seeds that never ended (`d04dcfb`).

## Whether it still stands

Yes. The price is the last line of the table: a common word costs a thousand times what it would in a real index, because a whole block is read for each match.
There is no stemming, only prefixes, and results are ranked within what one request covers and not over all of history.
[Later work](reading-without-scanning.md) made a block cheaper to read, and has a search stop counting sooner.
