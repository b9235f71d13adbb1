# SQLite, behind portable SQL

## The engine

Measured beforehand, on 400,000 values of 250 bytes with a random 32-byte index:

| | private memory after the load | load | durable commit | reads a second | reopen after a kill |
|---|---|---|---|---|---|
| SQLite | 6 MiB | 5.0 s; 0.8 s in sorted order | 0.20 ms | 220,000 | 2 ms |
| fjall | 70 MiB | 1.4 s | 0.17 ms | 35,000 | 30 ms |
| redb | 7 MiB | 4.5 s | 0.47 ms | 72,000 | 141 ms |
| LMDB | 18 MiB | 2.6 s | 0.52 ms | 473,000 | 1 ms |
| RocksDB | 25 MiB | 1.1 s | 0.25 ms | 104,000 | 117 ms |

SQLite is the smallest, commits as fast as any, and is the only one that a volunteer can open and
look into. Its weakness is a randomly ordered index, so we keep one such index small: `event_ids`
has 8 bytes of each hash, not 44 characters, and the full hash is checked in the event's own row.

## The interface

PostgreSQL must be able to take SQLite's place. We weighed three ways of leaving room for that, on
paper only, since no second backend exists to measure yet.

- **A trait with a method for each query.** Each backend can use all of its database. But each of
  what will be hundreds of queries is written twice, and the two drift apart.
- **An ordered key-value trait.** Tiny, but PostgreSQL would hold blobs that no operator can query,
  and every index would be ours to keep right.
- **A trait that runs SQL,** in the subset that both accept. Chosen. `Database` has two methods and
  `Transaction` two; tables and queries are written once. A backend translates three spellings
  (`?1`, the column types, `WITHOUT ROWID`). The price is the subset: there are no array parameters,
  so bulk reads pass 32 keys at a time.

## Commits

A writer collects statements in a `Batch`. One thread takes every batch that is waiting, runs them
in one transaction with a savepoint each, syncs once, and answers. There is no timer: an idle server
commits at once, and a busy one shares more per sync the busier it is.

That thread also numbers the batches, and the number is the sync token. A number taken *before* the
commit, as a sequence gives it, can become visible out of order, and then readers must track which
lower numbers are still in flight. Here a position is visible only when all below it are.
