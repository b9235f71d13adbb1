# SQLite behind portable SQL, with packed events and one row for each commit

## The problem

A small server must hold 400,000 state events in little memory and disk, and commit 300 events a second durably. A large
one must hold 60 million messages, and be able to use PostgreSQL.

## Options

### The engine

Measured beforehand, on 400,000 values of 250 bytes with a random 32-byte index:

| | private memory after the load | load | durable commit | reads a second | reopen after a kill |
|---|---|---|---|---|---|
| SQLite | 6 MiB | 5.0 s; 0.8 s in sorted order | 0.20 ms | 220,000 | 2 ms |
| fjall | 70 MiB | 1.4 s | 0.17 ms | 35,000 | 30 ms |
| redb | 7 MiB | 4.5 s | 0.47 ms | 72,000 | 141 ms |
| LMDB | 18 MiB | 2.6 s | 0.52 ms | 473,000 | 1 ms |
| RocksDB | 25 MiB | 1.1 s | 0.25 ms | 104,000 | 117 ms |

SQLite is the smallest, commits as fast as any, and is the only one that a volunteer can open and look into. Its
weakness is a randomly ordered index, so we keep one such index small: `event_ids` has 8 bytes of each hash, not 44
characters, and the full hash is checked in the event's own row.

That benchmark was run before the first commit, and its code is not in the history.

### The interface

We weighed three ways to leave room for PostgreSQL, on paper only.

- **A trait with a method for each query.** Each backend can use all of its database. But each of
  what will be hundreds of queries is written twice, and the two drift apart.
- **An ordered key-value trait.** Tiny, but PostgreSQL would hold blobs that no operator can query,
  and every index would be ours to keep right.
- **A trait that runs SQL,** in the subset that both accept. Chosen. `Database` has two methods and
  `Transaction` two; tables and queries are written once. A backend translates three spellings
  (`?1`, the column types, `WITHOUT ROWID`). The price is the subset: there are no array parameters,
  so bulk reads pass 32 keys at a time.

### The form of an event (`fd9a7f8`)

The full-size room took 789 MB after an import, against a goal of 160. We took it for the JSON. It was not even half:

| MB, 403,000 events | before | packed (`e2c68d0`) | now |
|---|---:|---:|---:|
| events, and their hashes | 333 | 92 | 92 |
| who cites whom | 22 | 4.5 | 4.5 |
| index of IDs | 9 | 0 | 0 |
| nodes of the state trie | 420 | 122 | 24 |
| all | 789 | 220 | **121** |

A joiner that holds the same 400,000 state events and builds one state had 404 MB, and has 121.

**Events.** `wade-graph/packing` drops the names of fields, the room, the content hash and base64, and gives one byte to
each of 26 common phrases. The store then puts numbers for held parents and auth events. What is left of a member event
is 178 bytes, 96 of them the signature and a parent that we do not hold. We did not try a compressor with a dictionary:
half of those bytes are random, and every event would have paid for it on every read.

It would be easy to lose a byte of some odd event, and with it the signature. So the packer is not trusted: it unpacks
what it has made, compares, and keeps the JSON if they differ. That is about an eighth of what it costs to hold an
event. Reading also got dearer, since an event now needs the hashes of those it names: reading a state and its auth
chain in bulk went from 7.8 µs an event to between 10 and 16.

**Small records.** An event's metadata, a row of the log and a mark are 10 to 25 bytes, and each cost as much again in
row and key. They now lie 32 to a row, each written as the bytes in which it differs from the one before.

### What a commit writes (`b6ca2a3`)

A live commit wrote a page of each of about eight tables, and one more for each event's ID. It was handed to a thread of
its own and back. And it emptied the cache of every reading connection, just before the syncs that it woke came to read.

We thought of another store. An LSM tree writes far fewer bytes, but held 70 MiB ([above](#the-engine)), and we would
lose SQL. So we took just its log. A commit now appends one row to the table `recent`, with all that it changed, and
those changes stay in memory, where readers look first. After 512 KiB they are flushed in their own tables, in order, in
the same transaction as some commit. A large commit is flushed at once, so nothing in bulk is written twice. A start
reads the rows of `recent` back.

`examples/keeping.rs live`, in a room of 9,000 members and 420,000 events, with a sync's reads after each commit. Each
cell is for one event, from one run on the machine's disk, at a load of 130 to 200:

| events in a commit | before (`ce508df`) | packed, flushed at every commit | packed, one row |
|---|---:|---:|---:|
| 1 | 43.0 kB, 20 reads, 929 µs | 36.1 kB, 3.6 reads, 830 µs | 6.6 kB, 3.6 reads, 683 µs |
| 5 | 19.7 kB, 11 reads, 243 µs | 9.2 kB, 2.6 reads, 270 µs | 2.8 kB, 2.6 reads, 249 µs |
| 15 | 14.4 kB, 8 reads, 162 µs | 4.6 kB, 2.3 reads, 171 µs | 2.0 kB, 2.4 reads, 155 µs |

The middle column is `--unflushed-bytes 0`. Bytes written fell sevenfold, which is what lets hundreds of servers share a
disk. We expected the CPU to follow, and under that load it did not show. In a real server that takes 300 events a
second in a room of 75,000 members, the profile now has committing at 6% of the CPU and reading from SQLite at 8%.

### The index of event IDs (`c0450f0`)

Event IDs are hashes, so the index from ID to number is the one table that is written in random order. Once it is larger
than a batch, each new event costs a page of it, written twice. Holding the room's 400,000 state events wrote 6.8 kB for
each. For 60 million messages, 8 kB each would be 480 GB.

Sorted runs, as in an LSM tree, would cure the writing. But every new event is first a look-up that finds nothing, which
would have to try each run, and filters for 60 million entries are 60 MB. We did not build that.

Instead the newest entries are only in memory: four bytes of the hash, the room and the number. They need no log, since
a start works them out from the table of hashes. Beyond half a million, a *sweep* moves them to disk in order, a few
with each flush. So a server that holds just the full-size room has never written its index, and its store and room open
in 0.05 s of CPU. An import lets four million gather, and sweeps at its end.

Holding 400,000 state events in the order in which they were sent, in CPU time at loads of 110 to 400:

| | for each event | written | in all |
|---|---:|---:|---:|
| before (`ce508df`), one run | 60 µs | 6.8 kB | 24 s |
| now, two runs | 40 and 47 µs | 1.7 kB | 16 and 19 s |
| now, in a resync's order, four runs | 29 to 35 µs | 1.4 kB | 12 to 14 s |

The goal was 4 s, and it is missed. The load inflates these, by how much we could not measure. The profile is flat: the
authorization rules, packing, flush and the allocator are each a tenth to a fifth.

### With a long history

`examples/keeping.rs live` on the full-size room with 6 million messages, once, on a RAM disk, at a load of 110 to 250.
It imported 12,900 events for each second of CPU, where the goal was 50,000. Memory rose to 718 MiB, as the import's
caches and index filled, and stayed there from about the four millionth event on.

| bytes for each event | packed event | hash | index | metadata | log | all |
|---|---:|---:|---:|---:|---:|---:|
| | 213 | 37 | 18 | 10 | 5 | **282** |

The state after each of the 400,000 state events took another 551 MB. So 60 million messages should take 17.6 GB, and 80
minutes or more on such a machine. That is a projection: nobody has run it.

Afterwards, live events in commits of one and of five cost 586 and 320 µs each, and wrote 6.6 and 4.3 kB. A room of a
twentieth of the members and a fifteenth of the events had 683 and 249 µs, and 6.6 and 2.8 kB. But no sweep was under
way. During one, a resident with 60 million entries will write about a page for each event again.

### Noticing damage (`bd82bb7`, `5f634ea`)

SQLite notices a page whose structure makes no sense, but one flipped bit turned "Pay 100" into "Pay 900", and nothing
on the way to a client looks at an event's hash again.

- **A checksum in each value** needs no `unsafe`, but misses keys, indexes and integers. A flipped index entry
  serves the wrong event whole. Every new table would have to remember it.
- **SQLite's own `cksumvfs`** is C that the bundled build leaves out, so we would carry a copy.
- **A layer of our own under SQLite.** Chosen. It is the default file system with `read`, `write` and one
  capability bit replaced, in one file, which has all the crate's `unsafe`. It calls the same system functions,
  so the lab's disk faults work as before, and a backup is checked and sealed by the same code.

## The choice

SQLite, behind a trait that runs SQL. Events are packed, a commit appends one row, the index of IDs waits in memory, and
every page has a checksum.

Commits are shared. Whoever gets the turn runs every waiting batch in one transaction, with a savepoint for each, and
syncs once. There is no timer: an idle server commits at once, and a busy one shares more the busier it is. Batches are
numbered in that transaction, and the number is the sync token. A number taken before the commit, as a sequence gives
it, could become visible out of order.

Smaller things, done together with the one-row commit and not measured apart:

- The thread that commits is gone. Whoever gets the turn commits all that is waiting.
- A reader takes the writing connection if it is idle, since only its cache outlasts a commit.
- A room's saved fields are still written whole. They go into the commit's row, and only the last version is flushed.

**What it costs.** The tables alone are no longer the truth, so PostgreSQL can have one such server and no second
reader. A commit that fails may be on disk all the same, so after a failure memory is not used until the last position
on disk has been compared with it. And small tests would never flush anything, so the rooms' tests and the simulator run
with `Limits::TINY`.

### Checksums, damage and backups

The last four bytes of a page are the CRC-32 of its offset and the rest. SQLite reserves them for us. A page is summed
when a checkpoint writes it and when a read misses the cache, and never for a commit. Copying and summing one took 0.4
µs in a loop.

The capability bit is the trap: SQLite reads the overflow pages of long values straight from the file, in pieces, unless
the file system says that it cannot. The test flips a bit in a long message too.

The write-ahead log is not sealed, because SQLite has summed a frame before we see it, and a changed frame would end the
log at recovery. SQLite checks its own sums only at a start, so [we check them at each read](bugs/damage-to-the-log-was-served.md).

There is no switch for files without checksums: it would be one bit in the header, and could flip too.

A bad page used to fail one request with a 500, and the server went on reading and writing around it. An operator would
learn of it from a line among thousands, perhaps after the last good backup had gone.

Checking the whole file at each start would find it early, but takes time in proportion to history, and a restart has 2
s. So the first damage that SQLite reports closes the store for every later call, and the process exits with the file's
name. The whole check belongs to `wade backup`, which reads every page anyway, and which must never replace a good copy
with a bad one.

The backup is `VACUUM INTO` from a second process: one read transaction, so one commit's view, and no call into the
running server. SQLite's backup API in small steps begins again whenever another process writes, and a busy server
always does.

## What failed

We blamed the JSON for the 789 MB, and the nodes of the state trie were more than half. They surprised us twice:

- An import only holds the state events between absent messages, and writes no state for them. But at each
  fork among them it gave up, and wrote out all changes so far: thousands of copies of parts of the trie.
  Now it does so only if an event may undo one that it does not follow. A first, coarser test (any two events
  of the stretch, whether or not one follows the other) still left 122 MB.
- At peak nearly every event is a merge, and different merges build equal subtrees under different numbers.
  27,000 events of the generator's peak, a sixth of them state events, added 600 MB, and took 2.8 to 7.1 ms
  of CPU each, much of it in diffs that loaded two nodes to find them equal. The writer now remembers the
  digests of its last 8,192 nodes. On 2,700 events of a like peak that gave 0.7 to 1.3 ms.

All times here are CPU times on a machine at a load of 100 to 400, from `examples/keeping.rs`, one run each unless a
range is given.

**The allocator was not it.** We suspected the page faults that come of returning freed memory at once ([rust and
ruma](rust-and-ruma.md)). Of four like servers in one run, the one with a delay of a second had 39,000 faults and the
others 38,000 to 43,000. So the setting stays.

Caches large enough for every member were expected to halve an import's time. With a million messages they took it from
71 to 56 µs an event, and for a room without its old messages from 60 to between 50 and 60.

## Whether it still stands

Yes, and [PostgreSQL](../docs/postgresql.md) now runs the same SQL. Nearly all the times here are from an overloaded
machine, and from one run each. The projection for 60 million messages has been tested since: 17.95 GB and 84 minutes.
