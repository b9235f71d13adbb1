# Many rooms: rounds fall together, arrivals are counted apart, and the open room resyncs first

## The problem

Everything had been tuned for one huge room. A user who follows a space has hundreds of small ones, and a community has tens of large ones.
Three measurements of `d8dbd7d2`, with real servers on a busy machine, showed what that costs:

- Three servers that share 1,000 silent rooms never stopped talking, since each room compared its heads by itself.
- Joining a space's 200 rooms took 61 s and 2,342 refusals, because an address may join 100 times a minute. Each refusal also began a retry of its own, which ignored `retry_after`: 39 s of CPU and 113 MiB of traffic.
- With 30 rooms and a million state events ([lab/community](../lab/community/README.md)), the room in which the user spoke turned full after 58 s of 72. All rooms shared the cores equally.

## Comparing heads

| option | |
|---|---|
| One digest of all rooms shared with a peer | The least bytes. But any message in flight spoils it, so it needs buckets; the peer must walk all its rooms for each request, which a member could abuse; and both must agree on which rooms they share. Not built. |
| Let a due round wait for company, for a quarter of its pause | A waiting round holds its peer, so news in that room would wait half a minute too. Not built. |
| **End long pauses early on a common beat, and list each room with a digest** | About 70 bytes a room. No round comes more than a second later than before, and the answer costs what its request lists. |

A round that is the first with its peer for a second goes alone, as ever. So a server with one room never sends a digest, and nor does one whose peer has not announced `head_digests`.
The digest can only say "level". Anything else, a failure included, leads to the usual swap of heads, so no repair depends on it.

| three servers and 1,000 rooms, one run each | before | digests (a debug build) |
|---|---|---|
| silent, minutes 3 to 6, 6 to 9 and 9 to 12 after the joins | 26.0, 25.4 and 0.0 KiB/s | 8.6, 15.0 and 1.5 KiB/s |
| five scattered messages a second, in the three minutes after that | 110 KiB/s, or 22 KiB each | 34 KiB/s, or 7 KiB each |

I had expected under 2 KiB/s in silence. In a shorter run that logged its requests, nearly all that were left after the first half minute were `make_join`, at growing intervals after each join.
I take those for the newcomers having their joins confirmed, and did not follow them to their end.

## Joins

Raising the limit for an address would have let a flood go faster too. A larger burst at the same rate would have let one address put 300 users into one room at once.
What a space's joiner has, and a flood has not, is that each of its joins is to another room. So an address's first join to a room is an *arrival*, with an allowance of its own: 256 an hour, and 2,400 for all addresses.
When that is spent, the old rates apply. An address gains one join an hour in each room, and at most 256 on top of the 6,000 that it had. [Moving day](moving-day.md) uses the same allowance.

| 200 rooms, default limits, one run each | all joined | refusals | traffic |
|---|---|---|---|
| before | 61 s | 2,342 | 113 MiB |
| arrivals (a debug build) | 2.3 s | 0 | 7.8 MiB |

With no refusal left, that run says nothing of the retries, which only tests show. An unfinished join now waits as long as its resident asks, up to five minutes.
While a later request for the same join is unfinished, the earlier one makes no attempts. I first meant to end the earlier one, but it holds the date from which our signed joins are abandoned if all fails.

## Resyncs

| option | |
|---|---|
| Let a few rooms resync at once | A turn would include waits for peers, so a few slow or hostile rooms would stop all others. Not built. |
| **Share the eight places in which chunks are checked and stored** | A place is held only for our own work. Downloads and searches for keys go on side by side. |

The room in which a user last sent something, or waited for full state, goes first, and then the one with the fewest chunks. Every eighth place goes to the longest wait, and a chunk that waits for a key loses its place after 2 s.
Reading history does not count as opening a room, because clients do that ahead for many rooms.

| 600,000 events, by turns; the joiner is a debug build | before | shared places |
|---|---|---|
| the open room is full | 23.7, 27.3, 22.9 s | 12.5, 17.8, 9.9 s |
| all are full | 31.7, 27.3, 22.9 s | 26.4, 32.4, 24.2 s |
| peak memory | 291 to 293 MiB | 284 to 290 MiB |

With 300,000 events it was 7.2, 6.1 and 10.1 s against 6.8, 5.5 and 3.5 s. That is less than I expected. In the one log that I read, the open room had nothing to check, and was waiting for chunks from the resident, which serves all rooms alike.
The target's musts were met before this change, with a million events: heard after 0.7 s, all joined after 3.1 s, and all full after 72 s, in 287 MiB. That size has not been run since.

## What is left

- States from plain peers, the downlink and the resident's time are still shared equally.
- Rooms that share no peers gain nothing from digests.
- A join's feed is polled about twenty times even in a silent room, which is most of the requests in joining a space.
- After a restart each room still asks for its peers' heads by itself.
