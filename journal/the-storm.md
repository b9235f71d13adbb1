# A storm needs more delegates than six small witnesses

**The scenario still fails.** One newcomer in twenty is heard late, and nearly every first screen is. Most of that is the newcomer's own CPU in its first three seconds. The first half of this page is the attempt to do with six delegates,
and [the second](#who-carries-the-overflow) what replaced it.

## The problem

In [the full-size storm](falling-behind.md#the-full-size-storm) of seed 61001, 39 of 50 newcomers were heard after over 3 s, and full state took 175 s.

**Full state.** All newcomers wait for the chunk that the first of them is waiting for, and a seeder keeps a request for one second. After any pause at the source they all queued there, which made
its queue longer than that second for good. One source sent about 29 copies. The floor is one: 58 MB, or 7 s. A newcomer then needs 60 s of CPU on those machines, half of it for live events.

**Being heard.** Since `c3cbb325` only witnesses are delegates, which are six here, where 736b8f4 had twenty. A newcomer's join and message are 3,320 deliveries, of about 1.6 kB and 0.2 ms each.
Twenty newcomers so cost each of six 18 MB and 2.2 s of CPU, if no two events share a transaction. The room's own traffic takes 0.7 cores of each already. The first clump also cost each 1.2 s of handshakes,
since its connections were those of one lane. And a peer fetches one key at a time for each delegate, in 0.25 s at best.

## What we changed

| | |
|---|---|
| While seeders give, the source is asked only for what it can spare, one chunk at a time unless it is prompt. | The first newcomer then has the source's queue to itself. |
| Whole states get what other traffic leaves of 8 MB/s, and packing yields after every join. | Before, each join booked a guessed megabyte. |
| Member events come from the resident for one second, not ten. A refused batch goes to the next server. | Ten newcomers had asked it 240 times a second. Without the second half, each refusal by another newcomer became single requests. |
| Each origin uses the lane of its own name. | Usual traffic keeps all lanes' connections open. In two profiles connecting took 0.93 s before and 0.41 s after; the second had 20 s longer to warm up. |
| Detours go round evenly, and spare the residents while four delegates are left. A coordinator leaves dead peers to the origin. | |
| A transaction has one stranger's join at most, unless they have waited a second. | One first message had waited 1.8 s, probably for other newcomers' keys. |
| A late page of the feed has us push our join only while that is little known. | No gain at full size: 34 newcomers did so in both runs. |

Only the first row shows by itself, in `storm-small`, where the others have little to do. The rest were not measured apart.

| `storm-small`, one run each on five cores | seed | the resident sent | full state, median | first screen, median and worst |
|---|---|---|---|---|
| e82b1ed2 | 62001 | 118 MB | 39 s | 3.6, 4.3 s |
| a draft | 62001 | 49 MB | 29 s, bound by CPU | 3.0, 12.2 s |
| half the servers on 0def56d0, the resident among them | 62002 | 89 MB | 34 s | 3.7, 13.4 s |
| the other half | 62002 | 64 MB | 34 s | 4.9, 12.5 s |

It shows nothing about being heard, since it has too few peers. For that we ran twenty joins in two clumps, in the full-size room with twelve founders, under a library that slows every clock.
Each server was held to 1.5 cores of slowed time.

| until a peer had a first message | clocks slower by | traffic before the joins | median | worst | over 3 s |
|---|---|---|---|---|---|
| e82b1ed2 | 13 | 11 s | 3.10 s | 5.40 s | 57% |
| all but the lanes by name, the sparing and the retried batch | 13 | 11 s | 2.47 s | 5.34 s | 23% |
| the same, with any number of strangers in a transaction | 13 | 11 s | 3.13 s | 7.22 s | 59% |
| all | 13 | 11 s | 2.52 s | 4.51 s | 29% |
| all, under `perf` | 17 | 31 s | 2.04 s | 4.36 s | 3.6% |
| e82b1ed2 | 17 | 31 s | 1.98 s | 3.32 s | 2.2% |
| all | 17 | 31 s | 1.64 s | 2.42 s | none |

The machine was shared, and its noise is as large as these differences. With clocks only 8 times slower, so that a server had 0.8 cores, a draft was no better: 56% against 45%.

## On twenty machines

The question was whether the delegates are short of CPU on real cores too, and whether a resident then sends about one copy. The build was a draft of `e50583ec`, in which strangers never shared a transaction.
These machines were slower: the import took 28 s, against 19.

| seed 61001, median and worst | 953d20dd | the draft |
|---|---|---|
| heard | 4.2, 5.9 s; 39 late | **5.4, 10.6 s**; 37 late |
| first screen | 10.6, 21 s | **13.5, 61 s** |
| full state | 176, 189 s | 60, **116 s**; eight over 90 |
| the busier resident sent | 1,833 MB | 594 MB |
| visible everywhere, median | 0.6 s | **30 s** |
| memory | 432 MiB | 459 MiB |
| `saved` | kept | **broken**: one newcomer held 499 messages and did not show them |

- The six delegates used only 1.0 to 1.3 cores while they fell behind, and mostly 5 to 8 MB/s. They share their two cores with the lab, which has priority, so that is probably all that they could get.
  That leaves 0.4 cores each for deliveries, or under four newcomers a second. This seed brings fifty in 14 s.
- Joins reached the median peer after 1.4 to 4.3 s in the first two clumps, and 4.4 to 7.3 s in the last. The slowest delivery took 28 s.
- From the third clump on, a coordinator took 1 to 6 s to share a message out, where it had taken 0.05. It first waits until the message is in its own graph.
- Lateness then made more work. Fifty messages were shared out 131 times, with pushed joins and second tries. Eleven newcomers sent a second join.
- The eight that missed 90 s used 114 to 142 s of CPU and received about 200 MB, against a median of 77 s and 130 MB. They had every chunk after 40 to 60 s,
  and then checked only about ten a second. So they waited for their own cores. Five of them shared two machines.
- Chunks came at about three a second while the joins lasted, and twenty afterwards. A delegate that served none sent as much as a resident, so most of those 594 MB were not chunks.
- Of 141 batches of member events that timed out, 107 had been asked of a resident.
- **The hidden messages were probably a wait.** That newcomer's first page of history took over 5 s, so its resident counted as silent, and later pages were asked of members by lot, dead ones too.
  The audit's request ran out of time, and the audit stops at the first empty page. Nothing shows that a later page would have had the messages.

## What failed

**One stranger in each transaction makes a delegate that is behind no cheaper,** against ruling 22. That may be why the tail grew. Strangers that have waited a second now go together, which has not run at full size.

**The changes to lanes, detours and strangers were taken out** (`e50583ec`, `21f282bf` and `bcc0cfa5`). Their gain on one machine was within its noise, and the one run at full size was worse in all but full state.
Lanes by origin also spread the work less evenly: the test of that passed only with 64 origins, where it has 16. They deserve another try against the present code, by turns on the same machines.
What stays has not been run at full size without them.

**A shorter burst of transactions,** 4 ms for 10, was to let other requests through sooner. It was in the draft with 0.8 cores, showed no gain, and was never committed.

## Not built

- **A coordinator that shares out once the signature holds.** It must still know who may read the message. With more delegates it waits 0.05 s at the median and 0.25 s at most, so there is little to gain.
- **Chunks from the other founders.** Each would spend 9 s of CPU on packing, and newcomers now wait for their own cores.
- **Faster signing of requests,** which is a tenth of a delegate's profile.

## Who carries the overflow

A delegate can blank a message on Synapse or sit on it, which is why only witnesses carried. But so can any gossip neighbour that is quicker than an overloaded witness, and six witnesses carry under four newcomers a second.

| | |
|---|---|
| Every Wade member carries everything, as at 736b8f4 | Free names get nearly all of every user's messages. |
| A witness says that it is behind, and the rest goes elsewhere (not built) | It knows that a second too late, when the whole clump is queued. Any member can make it so with junk delegations, and established users' messages would overflow too. |
| Overflow whenever a join follows another, sparing all residents (`f6892095`) | A second reader broke it on paper. Eleven ports of one host keep it on for good, and a join through each witness has all of them spared. |
| **The same, counted by site, and sparing one other resident** | Built. |

The *overflow* is the join, and ten seconds of messages, of a newcomer that comes within a second of another through the same resident, where each witness would have over 100 peers. A resident's own users' events never overflow.
It goes by the witnesses and the *reserves*: the 24 Wade members that the resident has known longest, after their five minutes of probation, and only if they may read it. Reports are checked as before.

A *site* is an IPv4 address, an IPv6 /48, or the last two labels of a name. It has one place among the reserves, and its joins cause overflow once in ten minutes. All of `co.uk` is so one site, which errs towards fewer reserves and needs no list of suffixes.
A member with many sites can still hold most places, since few rooms have 24 Wade servers, and all who joined before the resident are equally old to it. To keep the overflow on takes 600 sites.

## Lateness made more work

| | before | seed 64001 |
|---|---|---|
| A newcomer pushed its own join when a page of the feed was late. It no longer does once five members push to it. | 26 and 34 of 50 | none |
| It sent a second join while the first answer was coming in. | 11 | 1 |
| So share-outs, for 50 messages | 131 | 52 |
| A late batch of member events became hundreds of single requests. Now sixteen do, and the rest go to the next server. | 141 batches timed out | 8 |

## Reserves, at full size

The question for seed 64001 was whether every first message then reaches its peer in 3 s, and where a newcomer's CPU goes on the slowest machines. Five shared cores cannot say: a single join took
48 s in one run there and 105 s in the next. Each run had twenty fresh machines of 8 cores, whose speeds differ twofold, and a build without link-time optimization. The seeds differ too, and no change was measured alone.
The later runs logged more, and a third of their machines ran `perf`.

The question for seed 64002 was whether leaving half of the cores to callers brings first messages forward, and whether all fifty have full state in 90 s once the bug below is mended.

| median and worst | d993fb32, seed 61001 | 482f5802, seed 64001 | 4fac6382, seed 64002 |
|---|---|---|---|
| the joins came within | 14 s | 46 s | 44 s |
| the join returned | 1.3, 3.2 s | 1.6, 2.3 s | 1.3, 2.5 s |
| heard | 4.0, 7.0 s; 36 late | 2.5, 4.7 s; 10 late | 2.5, 4.3 s; 11 late |
| first screen | 9.0, 20 s | 5.2, 16 s | 5.3, 19 s |
| full state | 51, 114 s | 38, **301 s** | 37, 71 s |
| visible everywhere, median | 22 s | | 1.0 s; p99 12 s |
| a newcomer's memory | 419 MiB | 358 MiB | 364 MiB |
| verdict | `join` broken | none: we ended it by mistake after its load | `join` broken, and the lab fell 1.02 s behind once |

Seed 61001 is the harder one, so some of the gain is the seed's.

**The 301 s were an old bug.** That newcomer was so short of CPU that an event beside its join had waited its two seconds before the join's parent turned up. So it asked for that event's state first, in which dead servers' keyless events do not count.
It checked all chunks, then the whole `/state`, and then most chunks again. No Wade server is now asked for another state until a parent has come, or for 30 s. The same for plain servers broke three tests of whom they ask in turn, and was left out.

## Three storms on the release build

The seeds were chosen beforehand, and each ran once. The build is `cfd5b609` with link-time optimization, which the runs above lacked. Its gain was not measured apart from that of the seeds and the machines.

| median and worst | 66001 | 66002 | 66003 |
|---|---|---|---|
| the join returned | 1.5, 2.4 s | 1.2, 2.3 s | 1.2, 1.9 s |
| heard | 2.4, 4.2 s; **7 late** | 2.0, 3.4 s; **1 late** | 1.7, 2.4 s |
| first screen | 4.7, 11.9 s; **49 late** | 4.4, 7.6 s; **49 late** | 3.8, 8.1 s; **44 late** |
| full state | 36, 54 s | 38, 60 s | 34, 64 s |
| visible everywhere, median and p99 | 0.7, 5.4 s | 0.8, 5.2 s | 0.7, 6.4 s |
| memory of the worst server | 340 MiB | 326 MiB | 340 MiB |

All three broke `join` and kept the other four promises. In the first, one newcomer also sent late and one read late. In the third, one once read nothing for over 3 s. Each verdict came within three minutes of the load's end.

## What is left

**A newcomer's first three seconds** took 3.0 s of CPU on average, in seventeen profiles. Of that 1.1 s was on the threads for handshakes, as 1,660 peers came for its key. Page faults, spread over all parts, took 0.5 s, and the room's writer 0.3 s.
The answer to `send_join` was whole after 1.0 s, and the slow ones took 1.2 s more to return, and up to 2 s more to hand over their message. Three newcomers of one clump share a machine with each other's callers.
In seed 64002 ten of the eleven late ones came in one double clump, twenty in 2.3 s, when the delegates' fifteen lanes are probably too few as well.

| tried in seed 64002 | |
|---|---|
| One thread for callers' handshakes and one for our own, in place of two for both (`5a83e841`) | Joins returned 0.2 s sooner, but peers had the key later. Of all first deliveries 24% were late, against 19%. Taken out. |
| The allocator keeps freed pages for a second, on four machines | Page faults took 0.56 s of the first three either way, so they are first touches. Later it saved 0.5 s of 37. Not in. |
| The listener prefers SHA-256 | SHA-384 was 0.08 s in the profiles. Kept, and not timed alone. |

**Visible everywhere** is the time of the slowest server. Every founder, and 46 newcomers after their first 20 s, showed messages within 3 s at the median. Two on one slow machine were 17 to 19 s behind, and level after a minute.
In a local run a newcomer acknowledged pushes in 0.5 s and showed them after 45 s. So they probably wait for the writer, which gives peers 60 ms a turn while the resync waits. A larger share would put off full state on just those machines, and was not tried.
In seed 64002 one message took 71 s to be shown on some server. That is not traced.

**The first screen** takes [two rounds](the-first-screen.md#in-a-storm) after the join, at 0.7 to 2 s each.
