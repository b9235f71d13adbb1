# Chunks in binary, each member after its own chain

The estimate before any code was 104 MB for compressed JSON and 65 MB for binary. I expected the processor to be the limit
and the difference not to matter, so the first chunks were lines of JSON under zstd (`ce508df`). Then the store learned to pack
events ([170](170-an-event-in-three-hundred-bytes.md)), and the binary form cost a hundred lines: the same packing, with an event's place in the chunk where
the store has its number.

All that a newcomer received until it had full state, at 11 messages a second, one run each:

| | a tenth of the room, median of 12 | the whole room |
|---|---|---|
| JSON and zstd | 11.7 MB | 115 MB, with a change of teller |
| binary and zstd, oldest first (`1a63a04`) | 9.1 MB | |
| **binary and zstd, chain by chain** (`3f43698`) | 8.1 MB | 79 MB |

The newcomer's CPU did not differ by more than the noise: 6.3, 7.1 and 6.1 s at a tenth, at loads of 150 to 240 on 32 cores.
Binary stays because chunks are paced ([152](152-the-plain-way.md)): at 8 MB/s, JSON alone would use 14 of the 20 s that a resync is allowed.
Most of what is left is signatures and the IDs of parents, which do not compress.

## The order within a chunk

Oldest first is the obvious order in which auth events come first. In the first profile the room's writer took 46% of the
newcomer's CPU, and 15% of the whole went on loading events that it had stored a moment before: the cache resists scans,
and a resync is one. Now each member follows straight on its own earlier events, so those are mostly in the same batch,
and the trie is written from what the parser already knows.

A parsed event takes about twenty times the memory of its record. Reading a chunk 256 events at a time, where three
had been parsed whole, took a newcomer's peak at a tenth of the size from 150 to 116 MiB.

## The whole room

One small newcomer in the graveyard form at 11 messages a second, at loads of 130 to 160 on 32 cores, so that it had well under
one of its two cores: full state after 58 to 75 s in four runs, and 50 to 78 s of CPU. The profile was the same in the two runs that had
one: signatures 26%, holding 22%, unpacking and parsing 10%, commits 8 to 10%, the trie 4%. So the spread is the machine's, and **the goal of
20 s has not been shown**. At 300 messages a second that machine could not keep even the residents up with the room.

The peak was 261 and 264 MiB while every connection that had fetched a key was kept, and 230 and 246 MiB once they were not.
I had expected more of that: over 2,000 sockets are still open, and I have not found whose.
