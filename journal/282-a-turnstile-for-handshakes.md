# A turnstile for handshakes

A resident broadcasts a join at once, so 1,680 servers come for the newcomer's key while the answer to `send_join` is on its way. That answer
took up to 1.5 s from its first byte to its last, where slow start explains 0.25 and writing it costs the resident a few hundredths. Tasks run in the order in which they
became ready, and so, I reasoned, each of the join's steps waited behind hundreds of handshakes.

Now a connection whose first bytes have come waits until the other tasks have had a turn. The question was how many to let in for each turn.

Full-size storms on eight machines, seed 9402, one run each. The first row is from `storm-resident-dies`, before the death, and the builds differ in more than this.

| at a time | joins of the first two clumps returned | a plain peer had their first message, slowest |
|---|---|---|
| all | 0.9 to 2.5 s | 1.7 to 4.5 s, and one of 31 |
| 4 | 0.9 to 1.5 s | 1.9 to 13 s |
| **64** | 0.9 to 2.3 s | 1.7 to 6.0 s |

| in the last clump | | |
|---|---|---|
| 4 | 2.4 to 3.6 s | 17 to 51 s |
| **64** | 1.1 to 2.5 s | 3.5 to 19 s |

**Four was my guess, and it starved them.** A turn is 61 other tasks, which on a busy newcomer check signatures. And a plain peer holds its carrier's
transaction until it has the key, so one slow newcomer held up the others' messages too. That 64 is better than no turnstile at all is not shown by these runs.

The key document was also signed anew for each of them, and is now signed every ten seconds.
