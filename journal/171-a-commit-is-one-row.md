# A commit is one row

A live commit wrote a page of each of about eight tables, and one more for each event's ID. It was handed
to a thread of its own and back. And it emptied the cache of every reading connection, just before the
syncs that it woke came to read.

We thought of another store. An LSM tree writes far fewer bytes, but held 70 MiB
([004](004-the-store.md)), and we would lose SQL. So we took just its log. A commit now appends one row to
the table `recent`, with all that it changed, and those changes stay in memory, where readers look first.
After 512 KiB they are *filed* in their own tables, in order, in the same transaction as some commit. A
large commit is filed at once, so nothing in bulk is written twice. A start reads the rows of `recent` back.

`examples/keeping.rs live`, in a room of 9,000 members and 420,000 events, with a sync's reads after each
commit. Each cell is for one event, from one run on the machine's disk, at a load of 130 to 200:

| events in a commit | before (`ce508df`) | packed, filed at every commit | packed, one row |
|---|---:|---:|---:|
| 1 | 43.0 kB, 20 reads, 929 µs | 36.1 kB, 3.6 reads, 830 µs | 6.6 kB, 3.6 reads, 683 µs |
| 5 | 19.7 kB, 11 reads, 243 µs | 9.2 kB, 2.6 reads, 270 µs | 2.8 kB, 2.6 reads, 249 µs |
| 15 | 14.4 kB, 8 reads, 162 µs | 4.6 kB, 2.3 reads, 171 µs | 2.0 kB, 2.4 reads, 155 µs |

The middle column is `--unfiled-bytes 0`. Bytes written fell sevenfold, which is what lets hundreds of
servers share a disk. We expected the CPU to follow, and under that load it did not show. In a real server
that takes 300 events a second in a room of 75,000 members, the profile now has committing at 6% of the CPU
and reading from SQLite at 8%.

Smaller things, done together with it and not measured apart:

- The thread that commits is gone. Whoever gets the turn commits all that is waiting.
- A reader takes the writing connection if it is idle, since only its cache outlasts a commit.
- Notes are still saved whole. They go into the commit's row, and only the last version is filed.

**What it costs.** The tables alone are no longer the truth, so PostgreSQL can have one such server and
no second reader. A commit that fails may be on disk all the same, so after a failure memory is not used
until the last position on disk has been compared with it. And small tests would never file anything, so
the rooms' tests and the simulator run with `Limits::TINY`.

**The allocator was not it.** We suspected the page faults that come of returning freed memory at once
([031](031-the-allocator.md)). Of four like servers in one run, the one with a delay of a second had 39,000
faults and the others 38,000 to 43,000. So the setting stays.
