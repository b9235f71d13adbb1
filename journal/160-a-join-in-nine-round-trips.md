# Three waits side by side

A cold join through a Wade resident was a chain, at 80 ms a link:

| | round trips | now |
|---|---|---|
| TCP, TLS and `make_join` | 3 | 3 |
| the resident fetches our key | 3 | 2 more, behind `send_join` |
| `send_join` | 1 | 1 |
| its answer, under slow start | 4 | 3 |
| the keys of the answer's signers | 3, and 4 more if one is dead | behind all that |

**The resident offers before it has our key,** if anyone at all could join the room. A template changes nothing, and
`send_join` still waits for the proof. [What that tells a stranger](../docs/extensions.md#an-express-make_join) is less than it could learn by joining.

**The offer says whose keys we will need.** The plan had been to send the keys themselves and confirm them later. That would let a
resident forge for a live server until the audit. Naming the owners early hides the same time and changes nobody's trust.

These are the joiner's own logs, in ms, for six joins each. The graveyard room had 300 servers, the full-size room's 240
changes of power and 30 messages a second. The machine's load was 177 to 179 on 32 cores, so whatever is computed is slow.

| | join sent | answer begins | answer whole | keys | joined |
|---|---|---|---|---|---|
| `0e9a648` | 259–281 | 502–517 | 837–875 | 1,014–1,877 | 1,074–1,943 |
| `0bafca5` | 264–309 | 530–664 | 800–1,017 | at once | 949–1,215 |

**I had thought the first row would be the end of it.** The keys were still last. Neither resident had ever met the dead
servers, so the first three witnesses knew nothing, and the others were asked a second later. In a join all are now asked at once. And two
witnesses that agree are believed without 300 ms for the others to differ, which never stopped two liars from inventing a key's ID
([080](080-whose-word-for-a-key.md)).

**The answer** is 412 kB of events, most of them old power levels. zstd at level 1 makes that 83 kB, where our gzip has
a ratio of 2.9 ([023](023-long-answers.md)), and level 9 only 79. It is offered to every peer, as a standard content coding. The rest is
signatures and hashes. The lab charges one round trip here that TCP would not, since it does not split a chunk to fill what the headers left of the first window.

Not built: sending the state before the proof, when the connection is idle for three round trips. It would let anyone read a public room's
state without leaving a join behind. Sealing it until the proof would do, for about 160 ms and a second format.

## Residents that fail

We fetch the keys of the first three servers in `via` at once. If the first has not served its own within 350 ms and the next is Wade, the next is asked then
and not after 700. With the first resident stopped, the join was sent at 455 to 461 ms and returned at about 1.2 s.
A Wade resident now has a second to finish its answer, not only to begin it, so one that falls silent halfway no longer costs 30 s.

In a clump of ten through two residents no second `send_join` was made ([024](024-two-residents-at-once.md)). The joins returned in 0.9 to 1.5 s, and the
residents stayed under 86 MiB. With 3,000 changes of power and 1,000 other pieces of state a join took 2.65 s at a load of 190, up to half of it checking and storing.

The early offer exposed an old fault. A joiner that crashed while we fetched its key got a 401 for the next second. We now wait that second out.
