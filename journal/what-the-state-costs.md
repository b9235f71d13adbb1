# A plain join is checked without being parsed, and the resident packs ahead

## The problem

In `lone-join` a newcomer had full state after 23 to 33 s, for 33 to 55 s of its CPU. The link allows 5.6 s, and
the arithmetic 11 s of CPU. [The resync](the-resync.md) says how the chunks work, and what had been tried.

All figures here are from a busy machine: 32 virtual cores of an AMD EPYC with AVX-512 IFMA, at loads of 25 to 140. Equal runs differ by a fifth, so
the parts of a profile say more than the totals. Builds are `--profile profiling`, seed 1.

The profiles showed four things that were each enough to keep the time up:

| | |
|---|---|
| the newcomer | parsed each of 400,000 events, scanned it three times, and had ruma parse its content again |
| its signatures | took 12 s on a processor without IFMA, which is most of them |
| the resident | took 8.8 s to pack on one thread, and began only when asked, so the newcomer waited for chunks |
| the end | had 1.3 s between the last chunk and the first question to a witness |

## The newcomer reads the packing

Nearly every event of the state is a user's own join or leave with one signature. Its packing already has the fields apart. So
`OwnMembership` writes the JSON that the content hash covers, cuts the signed bytes from it, and hashes those. Only the content is scanned.
Anything unusual goes the old way: a name with an escape, nested content, an authorizing user, a stated content hash.

For the rules there were three options.

- **Write the rules for a join and a leave once more,** on the fields. That is a second copy of what all servers must agree on.
- **Make a parsed event cheaper.** ruma's check alone builds two hash sets and parses three contents.
- **Ask the rules once for each standpoint,** which we did. For such an event they read its membership, the membership of the sender's
  earlier event, and the room's own events that it cites. They read who the sender is only in a closed room, and for the creator's first join.
  So the first event from each standpoint is parsed and checked, and its verdict stands for the rest. Only verdicts that allow are kept.

Two random tests hold this to the old way. One packs events as a hostile peer might, and wants the same ID, JSON and verdict on the signature
from both. It found one difference at once: a key's version that has serde_json's reserved name in it. The other has users cite
any mix of rules and member events, in open and closed rooms of every version.

Reading and authorizing took 8.7 s in an earlier profile, on another processor, and now take 1.8. **By itself that gained only 3 s of 26,**
since the newcomer then waited for the resident.

## Signatures

[The lanes now use tables](signatures.md#tables-in-lanes), and exist for AVX2 too.

## The resident

| seconds of its CPU | before | after |
|---|---|---|
| the hashes of the events and of those that they name | 3.7 | 1.0 |
| the events themselves | 2.0 | 1.9 |
| the trie | 0.5 | 0.5 |
| writing, compressing and signing | 1.3 | 1.1 |
| all | 8.8 | 5.6 |

A snapshot's plan now keeps the hashes that it has read, 17 MB at most, until its last chunk is packed. And packing begins when the
snapshot is cut, so it uses the seconds in which the newcomer waits for its first message to go out.

What is left is one page of the database for each event, since chunks are by server and the table is by age. Packing 64 chunks at a
time would halve those reads for 10 MB. Reading the table once in order would need the whole state in memory or in a second file. We built neither.

## The pause at the end

Since a second-hand key proves no ban, every large room has some unproven events. To list those that the state rests on, the newcomer walked
the whole state and its auth chain from disk, once for each parent of the join. That is why full state had come 1 to 2.5 s later.
The writer already had a search from the other end, from each unproven event through what cites it. Both now use that one, and the pause is 0.02 s.

## What was not built

**Storing a chunk as one block.** The rows of events take 0.6 s to insert, and the log and its checkpoints 0.75 s, which blocks would not save.
That is not worth another stored form.

## What failed

**A shorter pause before the first chunk.** With 0.5 s in place of 2, and a faster pace, the median first screen of `storm-small` came after 2.7 s, against 1.7 and 1.9.
