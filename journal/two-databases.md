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

FIGURES
