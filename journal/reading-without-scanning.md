# Reading requests glance at events, and keep what they derive

## The problem

Search, filtered `/messages`, `/notifications`, `/threads`, user search and the public directory cost up to 130 times as much at ten times the size.
Each unpacked events that it did not return, or worked something out again for every room.

To unpack an event is to rebuild its JSON, hash it and parse it, which takes about 8 µs. A search needs only its type, sender, time and content.

The figures are medians in milliseconds, at the usual size and at ten times that. They are single runs of an optimized build without LTO, on two cores of
a machine whose load was 100 or more, so a difference under twofold means little. Synapse 1.163 ran on PostgreSQL, at the usual size only.
"After" is without the [later changes](#later-changes).

| | SQLite, before | after | PostgreSQL, before | after | Synapse |
|---|---|---|---|---|---|
| search across 100 or 1,000 rooms | 8.5; 125 | 1.2; 3.5 | 100; 808 | 2.2; 8.6 | 10.5 |
| search, a common word, 10,000 or 100,000 events | 47; 584 | 21; 27 | 72; 606 | 40; 44 | 35 |
| search, a rare word | 9.3; 20 | 7.1; 11 | 19; 46 | 16; 24 | 24 |
| `/messages`, ten files | 24; 902 | 4.8; 5.1 | 73; 1,238 | 7.9; 7.7 | 33 |
| `/threads` | 17; 59 | 3.0; 10 | 59; 92 | 23; 41 | 12 |
| `/notifications`, 100 or 1,000 rooms | 1.4; 182 | 1.3; 8.2 | 12; 443 | 1.1; 7.7 | 7.1 |
| `/notifications`, one old mention | 160; 219 | 0.9; 0.7 | 394; 598 | 1.1; 0.6 | 6.2 |
| user search, 1,000 or 10,000 rooms | 15; 524 | 0.7; 1.5 | 18; 602 | 1.0; not run | 23 |
| public rooms, a page and a search | 2.2; 26 | 0.9; 7.6 | 4.5; 39 | 1.2; 10 | 15 |
| all of `/hierarchy` | 8.9; 78 | 2.8; 39 | 16; 138 | 2.1; 39 | |

**The first request after a start gains little** where the gain is from memory. At the larger size on SQLite, the first search across rooms takes 130 ms,
the first `/notifications` 330 ms, and the first user search 1.3 s. Later ones pay for the rooms that have changed.

## Search: a kept index, or ours

Each option was given 100,000 messages of 109 bytes, in commits of 128, in an SQLite database of its own. The times are only those of the index.

| for each message | on disk | written | CPU | finding a common word's 1,000 latest |
|---|---|---|---|---|
| **a Bloom filter for each block, as before** | 11 B | 62 B | 0.2 µs, without making it | 2 ms, and then the blocks |
| a list of words and rows for each block | 73 B | 203 B | 0.3 µs, without making it | 10 ms |
| FTS5 without positions | 50 B | 887 B | 10 µs | 1 ms |
| a table of words and blocks | 174 B | 56 kB | 84 µs | 0.2 ms |

The table is the only true index that both databases could share, and it would add a ninth to the CPU of a delivery. FTS5 needs a twin on PostgreSQL.
With any of them, each match must still be read and checked before it is counted, or the count would tell of words that the user may not see.
So the filters stay, and three things change.

- **A glance** reads the four fields from the packing. A block costs about 0.2 ms in place of 1.1 ms, of which a quarter is SQLite's.
- **The count stops sooner.** It still goes to 1,000 within 64 blocks, and beyond those only to 100. So a word that is scattered over a long history
  is counted too low, and ranked in shorter stretches. A later page by time stops as soon as it is full.
- **The unfinished blocks' filters are kept in memory,** until the room's next commit. Most rooms never fill a block. To store them would cost a quiet room
  a second commit for each message.

An estimate of the whole count from the number of filters that pass was not built: it would let a member test guesses at redacted words.
A user whose rooms have all filled a block still costs one query for each.

## Filtered pages

Each whole block gets a second filter, of its types and senders and of whether it has a URL. It has from 32 to about 170 bytes, in a table of its own so
that a scan does not read the words. A page reads plainly first, since most filters let nearly everything through, and only then sifts.

The blocks that earlier builds have indexed have no such filter, and are glanced at. To index them again would keep `/threads` waiting after an upgrade.
Rows that were moved are never sifted, because their place is in another block than their row.

## Threads

The 200 newest replies of each thread were unpacked, twice. Counting them by the index alone would be wrong: it does not know of a ban that redacts,
of an erased account, or of every way in which a row is hidden. So a reply is counted without being unpacked if its row is shown now,
and nothing could have redacted it or keep it from the reader. Any other is read as before.

## Notifications

Each room's list is kept for the users who ask for it, and is added to. It is begun again when the log changes in any other way than by growing.
It has a cache of its own: within a user's unread counts, a hundred busy rooms would make that entry too large to keep, and each sync would pay for it.

Going through the blocks by their times, as a search does, would make the first request cheap too. It would not help `only=highlight`, and was not built.

## Users

The directory follows the index of changes, and keeps 512 bits for each room and account: one for each three bytes that follow each other in its names.
A search reads only the rooms whose bits allow a match. An index of words would need several times the memory of the names in a large room, which
here merely has all its bits set. A term of one or two letters still reads the names of every open room.

## Later changes

These were found in profiles, and their gains were not timed.

| change | what the profile showed |
|---|---|
| A poll makes no future for a room whose status is up to date. | 60% of `/notifications` in 1,000 rooms |
| The directory keeps its rooms' handles between two listings. | 35% of a listing of 1,000 rooms |
| A page's threads are read together. | two round trips for each thread |
| A result and its surroundings are presented together. | up to four needless round trips for each result |
| The writer's engine is boxed. | 37,664 bytes in each room's task, of 67 kB for each of 10,000 rooms |
| On SQLite, the names of a room's fields are cached. | A room has 13 fields, and its start made a query for each that it might have: 60% of loading it. |

A start with 10,000 rooms took 7.3 s on SQLite and 15 s on PostgreSQL before the last two. With them, a debug build holds those rooms in 430 MiB,
where the optimized one had 670.

## What was left

`wade-lab-sync everyday` has other inputs than the table, and on the same build these grew over threefold on SQLite:

| | usual size | ten times that | why |
|---|---|---|---|
| user search by two letters | 2.8 | 55 | It reads the names of every open room. |
| user search by a whole name | 0.4 | 2.2 | It tests the bits of every room and account. |
| search across rooms | 3.2 | 13 | It tests a filter for each room, and reads those that pass by chance. |
| `/notifications` | 1.3 | 5.6 | See the later changes. |
| public rooms | 0.8 | 5.5 | It looks at each published room's status. |

A first thumbnail takes 44 ms for a megapixel, and Synapse's 6 ms, because Synapse makes them all during the upload, which takes it 111 ms.
Most thumbnails are never asked for, so we still make each when it is.
