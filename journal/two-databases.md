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

All figures are from three cores of a heavily loaded machine, with PostgreSQL 15 on the same cores behind a proxy that makes a round trip 0.63 ms.
Times for the start and the sync are medians of three, for 500 small rooms with lazy loading and ten events each. The sync gained unread counts and receipts between the two builds.

| | pipelining alone: round trips | time | SQLite then | as chosen: round trips | time | SQLite then |
|---|---|---|---|---|---|---|
| start | 9,637 | 6.6 s | 0.07 s | 2,536, overlapped | 0.37 s | 0.07 s |
| first sync after a start | 21,061 | 14.9 s | 0.18 s | 9,014 | 7.1 s | 0.41 s |
| the same sync again | 8,530 | 6.0 s | 0.09 s | 2,004 | 1.5 s | 0.14 s |

In these runs the sync still visited its rooms one after the other, without `map_in_parallel`.

Joining a room of 30,000 members and 400 servers at 50 messages a second, two runs each (`4b24f2b`):

| the joiner is on | time to speak | full state |
|---|---|---|
| SQLite | 1.23 s, 1.11 s | 7.4 s, 7.1 s |
| PostgreSQL | 1.20 s, 1.05 s | 12.0 s, 10.6 s |

The full-size `lone-join` is too much for three cores, so it gives no comparison: the joiner on PostgreSQL spoke after 3.7 s and had full state after 135 s,
and the one on SQLite was stopped without it after 270 s. `wade migrate` copied and verified 62,000 rows in 0.65 s.

### A first sync

The rooms of a sync now overlap, a room's transaction IDs are read together, and a missing event or node is read with its 15 neighbours, as SQLite
would read their page. That left 2 round trips for each room, or about 8 after a start. On a quiet machine of 8 cores, 0.64 ms away:

| 500 rooms | SQLite | PostgreSQL | times |
|---|---|---|---|
| on a server that has been running, one run | 0.166 s | 0.239 s | 1.44 |
| just after a start, median of five | 0.214 s | 0.354 s | 1.65 |
| the same sync again | 0.097 s | 0.125 s | 1.29 |

### A takeover

On one machine the scenario `failover` passed. On six it failed twice, because there the database is 1.5 to 3 ms away. A room has one writer, so
each read that it makes for an event is a ceiling: at 2.5 ms, one read for each event is all that 300 events a second allow. A takeover starts with
an empty cache *and* a backlog. The writer fell behind, clients retried, and the next fault found more waiting than the last, until the room's quota for
pending events was full.

A proxy that adds the delay showed the same on one machine, and the trace of round trips named the reads:

| the writer waited for | now |
|---|---|
| a new sender's member event, its hash, its verdict and its path in the state: about eight reads | They are read before the events are queued, for many events at once. |
| old records all over the room, for the events that were pending at the crash and for resolving forks | A start reads each room in bulk, newest first, while the cache has room. |
| the citers of an event, and the index of event IDs, which were not cached | They are cached, and a flush replaces what it changes. |
| the last event shown of each sender, after a gap | The writer reads that table whole. |
| whether a client's transaction is new, for each retry too | The request asks, while it has that transaction to itself. |

| on three loaded cores | before | after |
|---|---|---|
| 1.5 ms away, a cold start: a message is visible everywhere, median | 20.8 s | 0.05 s, with the first and third rows alone |
| 2.6 ms away, four kills in a minute: a join among them | not in five minutes | 2.9 s |

My wrong guess was that the first row would be enough. I had tried it against a cold start, and not against a cold start with a backlog.

Later [a takeover took 5.3 s](right-to-write.md#the-run-that-kept-every-promise), and I guessed that the start had grown. It had not: from taking the lease to being ready is about 55 round trips, half
of them for the room's hashes, and 0.5 s. The *first send* then took nearly 2 s. Samples of the writer's stack showed why:

| the writer waited for | now |
|---|---|
| each event since the table of senders' last events was flushed, up to 8,192, one after the other | They are read 256 together, several parts at once. |
| the auth chain of the power levels, 241 events deep, to resolve its first fork. Each event took two round trips, which the reads in bulk made slow. | A start follows that chain before it reads in bulk. It also keeps the hashes that it reads anyway, so an event takes one round trip. |

| seconds from each of three kills | the next message is acknowledged | the hundredth |
|---|---|---|
| before | 5.8, 5.1, 5.5 | 6.1, 5.2, 6.0 |
| with the first row | 5.2, 5.2, 3.9 | 5.5, 5.3, 5.7 |
| with both | 4.6, 4.5, 3.6 | 4.9, 4.6, 4.5 |

These are only hints: one run each, of the full-size room at 300 messages a second without joins, with everything on four loaded cores and the database 2.5 ms away. `failover` has not been run
on six machines since. The chain still costs a round trip for each change of the power levels, and a start follows only the last 256. The writer's allowance for a resolution counts reads, whether or not they wait for a network.

### The ceiling of one process

256 clients that each send as fast as they are answered, for 15 s, to a server on four quiet cores, with PostgreSQL on two others and 0.65 ms away:

| sends a second, and cores used | SQLite | PostgreSQL |
|---|---|---|
| in one room | 7,313 on 1.5 | 993 on 0.4 |
| in 64 rooms | 3,561 on 1.9 | 961 on 0.7 |
| in 64 rooms, while all of them sync | 3,255 on 2.3 | 1,248 on 1.1 |

The process was mostly waiting, for two things that have changed since. One room waited for the look-up of each transaction ID: without it, three
loaded cores sent 2,615 a second. Many rooms waited for each other: their writers queued for the turn to commit even when another's commit had taken their batch, and
then each committed the one batch that had come meanwhile. There were 4,291 commits for 4,600 sends. Now one thread waits for the turn, and the rest for
their outcomes, which gave 1,829 commits for 11,200 sends in a debug build. The table has not been measured again.

Rooms do not need spreading over processes next: one process takes three times the Riverbend peak even by that table, without filling two cores.
Syncs, whose cost grows with the users, would be the first to need it.

## What failed

- **Pipelining alone** (`f8739b1`). The writer of a joined room reads the hash, the
  verdict and the record of each sender's member event, one after the other. At 300 messages a second and 0.6 ms a trip it fell behind: in `lone-join`
  it made 260,000 round trips in five minutes without reaching full state. With the cache the whole run took 30,000. The wrong guess was that the download would be the limit.
- **Start-up was overlooked.** Loading 500 rooms took 6.6 s, which is more than a whole failover may take.
- **A cache keyed by the room's last flush** was written first, and replaced before it was measured. A busy room flushes every few seconds, and would lose all its entries each time.

## Whether it still stands

Yes. The cache may take 320 MiB, and only on PostgreSQL. A room whose state does not fit in it, or is scattered through a long history, gains less from
the reading in bulk, and that has not been measured. In `lone-join` on a quiet machine, a joiner on PostgreSQL 0.8 ms away spoke after 2.25 s and had full state after 98.9 s,
where one on SQLite took 1.83 and 34.2 s. Since then a flush inserts 64 rows with each statement. On a loaded machine, 0.6 ms away and with
no delay between the servers, one run each then gave 0.30 and 47.2 s against 0.21 and 29.2 s. So full state takes 1.6 times as long, and the aim was 1.5.
