# An event in three hundred bytes

The full-size room took 789 MB after an import, against a goal of 160. We took it for the JSON. It was
not even half:

| MB, 403,000 events | before | packed (`e2c68d0`) | now |
|---|---:|---:|---:|
| events, and their hashes | 333 | 92 | 92 |
| who cites whom | 22 | 4.5 | 4.5 |
| index of IDs | 9 | 0 | 0 |
| nodes of the state trie | 420 | 122 | 24 |
| all | 789 | 220 | **121** |

A joiner that holds the same 400,000 state events and builds one state had 404 MB, and has 121.

**Events.** `wade-graph/packing` drops the names of fields, the room, the content hash and base64, and
gives one byte to each of 26 common phrases. The store then puts numbers for held parents and auth events.
What is left of a member event is 178 bytes, 96 of them the signature and a parent that we do not hold.
We did not try a compressor with a dictionary: half of those bytes are random, and every event would have
paid for it on every read.

It would be easy to lose a byte of some odd event, and with it the signature. So the packer is not trusted:
it unpacks what it has made, compares, and keeps the JSON if they differ. That is about an eighth of what it
costs to hold an event. Reading also got dearer, since an event now needs the hashes of those it names:
reading a state and its auth chain in bulk went from 7.8 µs an event to between 10 and 16.

**Small records.** A standing, a row of the log and a mark are 10 to 25 bytes, and each cost as much again
in row and key. They now lie 32 to a row, each written as the bytes in which it differs from the one before.

**Nodes** were the surprise, twice.

- An import only holds the state events between absent messages, and writes no state for them. But at each
  fork among them it gave up, and wrote out all changes so far: thousands of copies of parts of the trie.
  Now it does so only if an event may undo one that it does not follow. A first, coarser test (any two events
  of the stretch, whether or not one follows the other) still left 122 MB.
- At peak nearly every event is a merge, and different merges build equal subtrees under different numbers.
  27,000 events of the generator's peak, a sixth of them state events, added 600 MB, and took 2.8 to 7.1 ms
  of CPU each, much of it in diffs that loaded two nodes to find them equal. The writer now remembers the
  digests of its last 8,192 nodes. On 2,700 events of a like peak that gave 0.7 to 1.3 ms.

All times here are CPU times on a machine at a load of 100 to 400, from `examples/keeping.rs`, one run each unless a range is given.
