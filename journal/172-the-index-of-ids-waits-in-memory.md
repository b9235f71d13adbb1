# The index of IDs waits in memory

Event IDs are hashes, so the index from ID to number is the one table that is written in random order. Once
it is larger than a batch, each new event costs a page of it, written twice. Holding the room's 400,000 state
events wrote 6.8 kB for each. For 60 million messages, 8 kB each would be 480 GB.

Sorted runs, as in an LSM tree, would cure the writing. But every new event is first a look-up that finds
nothing, which would have to try each run, and filters for 60 million entries are 60 MB. We did not build that.

Instead the newest entries are only in memory: four bytes of the hash, the room and the number. They need no
log, since a start works them out from the table of hashes. Beyond half a million, a *sweep* moves them to
disk in order, a few with each filing. So a server that holds just the full-size room has never written its
index, and its store and room open in 0.05 s of CPU. An import lets four million gather, and sweeps at its end.

Holding 400,000 state events in the order in which they were sent, in CPU time at loads of 110 to 400:

| | for each event | written | in all |
|---|---:|---:|---:|
| before (`ce508df`), one run | 60 µs | 6.8 kB | 24 s |
| now, two runs | 40 and 47 µs | 1.7 kB | 16 and 19 s |
| now, in a resync's order, four runs | 29 to 35 µs | 1.4 kB | 12 to 14 s |

The goal was 4 s, and it is missed. The load inflates these, by how much we could not measure. The profile is
flat: the authorization rules, packing, filing and the allocator are each a tenth to a fifth.

## A long history

`examples/keeping.rs live` on the full-size room with 6 million messages, once, in `/dev/shm`, at a load of
110 to 250. It imported 12,900 events for each second of CPU, where the goal was 50,000. Memory rose to 718 MiB,
as the import's caches and index filled, and stayed there from about the four millionth event on.

| bytes for each event | packed event | hash | index | standing | log | all |
|---|---:|---:|---:|---:|---:|---:|
| | 213 | 37 | 18 | 10 | 5 | **282** |

The state after each of the 400,000 state events took another 551 MB. So 60 million messages should take
17.6 GB, and 80 minutes or more on such a machine. That is a projection: nobody has run it.

Afterwards, live events in commits of one and of five cost 586 and 320 µs each, and wrote 6.6 and 4.3 kB. A room
of a twentieth of the members and a fifteenth of the events had 683 and 249 µs, and 6.6 and 2.8 kB. But no sweep
was under way. During one, a resident with 60 million entries will write about a page for each event again.

Caches large enough for every member were expected to halve an import's time. With a million messages they
took it from 71 to 56 µs an event, and for a room without its old messages from 60 to between 50 and 60.
