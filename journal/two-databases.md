# One store on two databases

## The problem

A server that must survive the loss of its disk needs a replicated database, and most servers want no database to look after.
So the store runs on SQLite and on PostgreSQL. Its statements were portable from the start, but its habits were not:

- PostgreSQL refuses NUL in text and index entries over 2,700 bytes, and one refusal would fail a commit that many users share.
- The code above the store reads one record at a time, which costs SQLite microseconds and PostgreSQL a round trip.
  The trace of round trips showed 21,061 for a first sync of 500 rooms, and 9,637 for starting a server that has them.

## Options

| question | built | not built |
|---|---|---|
| Where do the databases differ? | Below one small trait. Statements are written once, and four spellings are translated. | An implementation of every table for each database; an ORM. |
| NUL | An escape in the backend that keeps order, so no table has to know. | Refusing it, which refuses valid Matrix; `BYTEA` for all text, which makes the tables unreadable in `psql`. |
| Long keys | A batch that the database refuses fails alone. In a batch that users share, long text is indexed by its hash. | Hashing every long key in the backend, which needs a side table and knowledge of each parameter's column. |
| Round trips | Pipelining, overlapping, and a cache of rows. | An asynchronous store, which would turn authorization and state resolution inside out. |

## The choice

`tokio-postgres` runs on a thread of its own behind the blocking trait. Writes are queued and sent together: a commit takes two round trips, and one
more for each batch with statements of its own. Independent reads share a round trip (`query_each`). Chains of dependent reads, one for each room,
overlap on up to 16 threads (`map_in_parallel`). Because only one process writes, a cache of rows can be exact, and a flush fills it with what it writes.

## What failed

- **Pipelining alone** ("store: run on PostgreSQL, with a standby that takes over and a verified migration"). The writer of a joined room reads the hash, the
  verdict and the record of each sender's member event, one after the other. At 300 messages a second and 0.6 ms a trip it fell behind: in `lone-join`
  it made 260,000 round trips in five minutes and never reached full state. With the cache it made 30,000, and did. Nobody had expected the live path to be the limit, rather than the download.
- **Start-up was overlooked.** Loading 500 rooms took 6.6 s, which is more than a whole failover may take.
- **A cache keyed by the room's last flush** was written first, and replaced before it was committed. A busy room flushes every few seconds, and would lose all its entries each time.

## Whether it still stands

Yes. The cache may take 192 MiB, and only on PostgreSQL. After a takeover it is empty, so a busy room again pays about three round trips for each sender's first message;
that has not been measured. Batching the look-ups for a whole group of incoming events is the next step, and comes before spreading rooms or syncs over processes.
The ceiling of one active process has not been measured either.
