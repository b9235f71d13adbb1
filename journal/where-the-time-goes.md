# Where the main job's time goes

The later runs are in [a file of their own](the-storm-in-three-seconds.md).

## The questions

Seventy servers of two cores each need more cores than one machine has, so each run of `storm` takes twenty machines of 8 cores. The questions were written down before the runs.

1. At `ad743d86`, how do a newcomer's first seconds and its resync divide into computing, sending, disk and waiting, and why are the last ones last? Seed 99101.
2. At `1ad068d4`, the first screen comes with the join, the state costs less and sending is paced. Does the same seed now keep `join`, and where does the time go? Then once more on a new seed, 99102.
3. Those machines were of another kind, and newcomers took 100 MiB more. Is that the machines or the code? `ad743d86` runs on the same ones, with seed 99102.
4. At `74815e76`, with the late key mended, does seed 99101 reach a verdict? And in which functions does a newcomer of a full storm spend its CPU? On one machine no clump of twenty meets 2,400 peers at the peak.
5. The primer, cheaper pushes, faster chunks and the rules for starved servers each gained on one machine. Do they together, where fifty newcomers share two residents? Seed 99101 again, and then `storm-among-the-slow`, which has never run at full size.
6. Three causes of that run's failure are mended: closed connections, the memory of waiting events, and keys for the first screen. Does the same seed now end? And does `storm` hold its gain on a new seed, 99104?

## Method

The lab samples every joiner and resident ten times a second: its CPU, its worst-served thread's wait for a core, its time in `fsync`, and its bytes each way. It is *waiting* in a tenth of a second in which it used under half a core and under half of its link.
The shares overlap, since a server has threads. The build has no link-time optimization. Each machine ran three or four servers, pinned to two cores each, beside 1.0 core of stand-ins and links, which have priority.

**The limit** is counted for a link of 100 Mbit/s and 80 ms, and two cores.

| | how it is counted | s |
|---|---|---|
| The join returns, with the first screen | Three round trips for the offer, three for the resident's call for our key, and 0.04 s of checks. | 0.5 |
| The message is heard | The join is taken at 0.44 s and pushed. A peer needs 0.24 s for our key, behind half of 2,400 such calls on our link (0.27 s), and then gets the message. | 1.07 |
| Full state | One second, and 58 MB at 12.5 MB/s. Its 400,000 events take 11 s of CPU at best, which two cores do in the same time. Fifty newcomers need no longer if they pass the chunks on. | 5.6 |

## The storm at `ad743d86`

Seed 99101 brings ten joins within a second three times, and then twenty within 1.2 s. It broke `join`, and kept the other four promises. The machines had no AVX-512, and the same import took from 23 to 48 s on them.

| seconds since the join was due | limit | half | 90% | last | the long tail |
|---|---|---|---|---|---|
| The join returns | 0.5 | 1.8 | 2.6 | 3.2 | 0.6 |
| A new message is read | 0.6 | 2.3 | 2.8 | 4.0 | 1.2 |
| The message is heard | 1.07 | 3.9 | 6.7 | 22.0 | 15.3 |
| The first screen | 0.5 | 10.1 | 39.1 | 63.2 | 24.1 |
| Full state | 5.6 | 74 | 125 | 136 | 11 |

| | lasted | computing | short of a core | in `fsync` | sending | receiving | waiting |
|---|---|---|---|---|---|---|---|
| Until it converses, the first 45 | 16 s | 1.27 cores | 73% | 14% | 15 Mbit/s | 26 Mbit/s | 6% |
| the last 5 | 47 s | 1.28 | 69% | 15% | 8 | 20 | 5% |
| From then until full, the first 45 | 59 s | 1.34 | 52% | 9% | 7 | 9 | 1% |
| the last 5 | 110 s | 1.17 | 60% | 11% | 4 | 8 | 2% |
| The two residents | 187 s | 0.93, 0.84 | 41, 38% | 6, 5% | 23, 11 | 8, 6 | 21, 30% |

A send took 15 ms typically, and 1.25 s in the slowest 1%. By the newcomers' logs, the median join was sent after 0.31 s. Its answer began at 0.65 s, was whole at 1.01 s and was checked at 1.51 s.

**The machines were busy.** No link was a third full, and a newcomer hardly ever waited for a peer. So each must be given less to do. The median one used 105 s of CPU until it was full, and the quickest 48.
The longer it takes, the more it pays, since the room's own 300 events a second go on. A founder spends about 0.5 cores on those alone.

**Why the last were last.**

- *Full state:* a slower share of a machine. The last five got 1.1 to 1.2 cores, and the quickest 1.7 to 1.8. Three of the five were on one machine, which was 77% busy over the whole run.
- *The first screen:* more work at once. Every one of the twenty who came together waited over 21 s, and none of the first twenty over 12 s. They used 1.0 to 1.6 cores meanwhile, and which request was slow is not traced.
- *Heard:* the 22 s are not traced. Another starved newcomer reset some 900 callers who came for its key.

The same scenario had full state in 30 s at the median on seed 96201, at nearly the same commit and on other machines. One run does not tell the seed's share from the machines'.

## The storm at `1ad068d4`

The build has [the first screen with the join](the-first-screen.md#history-ends-at-the-offer), [the cheaper state](what-the-state-costs.md), [pacing](pacing-by-the-link.md) and [the present first](the-present-first.md). None was run alone at this size.
These twenty machines had AVX-512 IFMA, and the import took 20 to 46 s on them. During seed 99102 the host was seen to take 55% of one machine's time and 42% of another's.

Seed 99102 ran once on each build, on the same machines, the new one first. `ad743d86` was stopped after its audit, so it has no verdict.

| seconds since the join was due | limit | half | 90% | last | the long tail | `ad743d86`: half | 90% | last |
|---|---|---|---|---|---|---|---|---|
| The join returns | 0.5 | 1.27 | 2.03 | 3.5 | 1.5 | 1.31 | 2.17 | 2.9 |
| The first screen | 0.5 | 1.37 | 2.16 | 8.6 | 6.4 | 7.3 | 16.3 | 26.8 |
| A new message is read | 0.6 | 1.60 | 2.32 | 4.0 | 1.7 | | | |
| The message is heard | 1.07 | 2.34 | 4.55 | **199** | 194 | 2.33 | 4.28 | 20.1 |
| Full state | 5.6 | 31 | 79 | 122 | 43 | 43 | 108 | 159 |

Two first screens came after over 3 s, where all fifty had. Thirteen newcomers were heard late on each build.

| | lasted | computing | short of a core | in `fsync` | sending | receiving | waiting |
|---|---|---|---|---|---|---|---|
| Until it converses, the first 45 | 2.5 s | 0.80 cores | 54% | 15% | 18 Mbit/s | 19 Mbit/s | 29% |
| the last 5 | 31 s | 1.17 | 63% | 12% | 5 | 14 | 5% |
| From then until full, the first 44 | 32 s | 1.25 | 56% | 11% | 18 | 23 | 2% |
| the last 4 | 99 s | 0.79 | 79% | 21% | 2 | 10 | 18% |
| The two residents | 152 s | 1.18, 0.96 | 47, 36% | 11, 8% | 39, 30 | 9, 8 | 4, 13% |

A send took 15 ms typically, and 0.56 s in the slowest 1%. The waiting before a newcomer converses is mostly its round trips: the median join was sent after 0.33 s, and its answer began at 0.61 s, was whole at 0.91 s and was checked at 1.05 s.

**Why the last were last.**

- *Full state:* slower machines. The last five were the five newcomers on the two machines that the host starved.
- *The first screen:* both late ones were on the worse of those.
- *Heard:* 28 of the stand-ins on that machine were given next to nothing, by any server, from the third clump until 45 s after the load. Two newcomers had drawn such a peer. Over all peers, a first message took 1.1 s at the median and 2.2 s at 90%.
  Whether those stand-ins were stuck or the servers had left them out is not traced.

**The end of the run was worse than on the old build.** When the load ended 247,000 deliveries were outstanding, against 83,000, and three minutes did not clear them, where one had.
The worst server took 743 MiB by then, and its client's syncs did not add up to its state, so `converge` is broken beside `join`. It was on the starved machine, and probably still behind. `saved`, `partial` and `order` were kept.
Eight servers on three machines had begun to read the present, which [costs an overloaded server more](the-present-first.md). That is the first suspect, and pacing the second, since starved peers can pass for a slow link. The host's share may also have differed between the runs.

**Seed 99101 ended as a failure,** since two newcomers on that machine were without full state after 180 s. Half had their first screen after 1.8 s, were heard after 3.0 s and were full after 59 s.
Three first screens took 103 s or never came, [after a late key](the-first-screen.md#a-late-key-cut-the-screen-short). That is mended since, and no storm has run on the fix.
The newcomers took 508 MiB at the median and 693 at most. On seed 99102 they had 392 MiB by the end of the load, against 374 on the old build, so most of that is probably the seed's.

## The storm with the primer and cheaper pushes

Seed 99101 ran at `74815e76`, and on a draft of `601370f9`. The draft has [the primer](before-the-rush.md), [cheaper pushes](what-a-pushed-event-costs.md), [the rules for starved servers](starved-servers.md) and a repair of the lab.
None was run alone at this size. Each run had its own twenty machines with AVX-512 IFMA, and the import took 31 and 30 s on the first of them.

**The first run is too slow by an unknown part.** The profiler that was to answer question 4 took two cores of five machines, and the host took up to 27% of others.
And the lab passed all events between machines through one stand-in of each, which fell behind. That was also what had kept 28 stand-ins deaf for 200 s at `1ad068d4`. So the gain below is not all the server's.

| seconds since the join was due | limit | `74815e76`: half | 90% | last | the draft: half | 90% | last | its long tail |
|---|---|---|---|---|---|---|---|---|
| The join returns | 0.5 | 1.54 | 2.34 | 4.12 | 1.10 | 1.55 | 2.13 | 0.6 |
| The first screen | 0.5 | 1.77 | 3.66 | 6.88 | 1.16 | 1.89 | 2.39 | 0.5 |
| A new message is read | 0.6 | 1.79 | 2.76 | 3.95 | 1.65 | 2.20 | 2.87 | 0.7 |
| The message is heard | 1.07 | 2.92 | 4.29 | 8.80 | 2.17 | 4.09 | 6.08 | 2.0 |
| Full state | 5.6 | 34 | 70 | 79 | 22 | 38 | 46 | 8 |

Both runs broke `join` and kept the other four promises. At `74815e76` 23 newcomers were heard late. In the draft ten were, and nothing else was late.
The median newcomer's CPU fell from 41 to 31 s, and the worst server's memory from 459 to 360 MiB. The room was level 22 s after the load, against 97.

| the draft | lasted | computing | short of a core | in `fsync` | sending | receiving | waiting |
|---|---|---|---|---|---|---|---|
| Until it converses, the first 45 | 2.2 s | 0.82 cores | 49% | 13% | 19 Mbit/s | 21 Mbit/s | 30% |
| the last 5 | 4.8 s | 0.80 | 55% | 11% | 12 | 20 | 31% |
| From then until full, the first 45 | 20 s | 1.35 | 57% | 11% | 23 | 32 | 2% |
| the last 5 | 38 s | 1.12 | 63% | 11% | 12 | 20 | 2% |
| The two residents | 94 s | 0.79, 0.80 | 46, 31% | 8, 4% | 24, 16 | 8, 6 | 23, 24% |

**Why the last were last.** Eight of the ten came in the clump of twenty. Their messages waited 0.7 to 2.2 s at the resident, which takes a message in before it shares it out to delegates, and was serving twenty joins, feeds and manifests.
The other two were short of CPU themselves.

The profile of the first run is flat. No function had over 4.2%: allocating, switching threads and copying came first, and then signatures.

## The storm among the slow

The same draft and machines, on seed 99103. It was this scenario's first run at full size, and **it failed**. The lab stopped it when a newcomer had been partial for 180 s, so it has no verdict.

| seconds since the join was due | half | last | |
|---|---|---|---|
| The join returns | 1.47 | 2.69 | |
| The first screen | 11.8 | 151 | |
| The message is heard | 3.69 | 148 | 34 were late. |
| Full state | 66 | over 180 | 11 never had it. |

Every newcomer took 557 to 739 MiB.

## Both storms at `5bba6475`

The build also mends three causes of that failure: [a resident closed busy connections](starved-servers.md), [waiting events each kept hundreds of IDs](what-a-pushed-event-costs.md), and [the first screen waited for stalled keys](the-first-screen.md#senders-that-stall).
These twenty machines had **no AVX-512**, the import took 25 to 44 s on them, and the host took about 40% of one. So neither run compares with those above.

| seconds since the join was due | `storm`, seed 99104: half | 90% | last | among the slow, seed 99103: half | 90% | last |
|---|---|---|---|---|---|---|
| The join returns | 1.35 | 2.22 | 5.98 | 3.0 | 3.9 | 4.5 |
| The first screen | 1.54 | 2.97 | 7.16 | 37 | 59 | 73 |
| A new message is read | 1.90 | 2.75 | 6.67 | 5.8 | 7.6 | 8.7 |
| The message is heard | 2.47 | 5.31 | 8.14 | 7.3 | 11.9 | 147 |
| Full state | 30 | 49 | 63 | 104 | 168 | 173 |

`storm` broke `join` and kept the rest. Seventeen were heard late, and five had their first screen late. The median newcomer used 40 s of CPU and 300 MiB. A message was visible everywhere after 6.3 s at the median, and 61 s at p99.

**Among the slow, all fifty now reached full state, but every median is worse than in the draft's run.** Whether that is the machines or the code was not separated, which would take both builds on the same machines.
Everybody was short of CPU: the residents 80% of the time, and a newcomer used 120 s of it until it was full. The median one took 575 MiB, and one was killed at 866.

Three minutes after the load 226,000 deliveries were outstanding, so `saved` and `converge` are broken beside `join`. Four servers account for that: the dead one, two that were still taking events in during their audit, and one whose client lacked messages and joins.
That last one may only have been behind, and is not traced. The final states of the 69 living servers were right.

The likeliest cause of the CPU is known, and not mended. Behind a run of events whose keys stall, each further event waits for every one of them, and that walk is quadratic.

## On one quiet machine

`74815e76` and `601370f9` ran by turns on 32 cores without AVX-512, with seeds 99301 to 99303. Each had its own lab. The host was busy during the old build's third run.

| | before | after |
|---|---|---|
| `lone-join`: converses | 1.46, 1.62, 1.89 s | 1.36, 1.38, 1.52 s |
| full state | 15.3, 17.2, 18.6 s | 13.4, 13.4, 14.3 s |
| the joiner's CPU in the whole run | 27.7, 32.6, 35.0 s | 25.7, 26.0, 27.6 s |
| its memory | 317, 323, 319 MiB | 268, 268, 266 MiB |
| `storm-small`: converses, worst | 1.36, 1.23, 1.33 s | 1.33, 1.42, 1.49 s |
| full state, worst | 18.4, 21.6, 19.5 s | 15.4, 15.1, 15.8 s |
| `mute-senders`: full state | 28.3, 29.2, 27.5 s | 23.5, 24.4, 26.5 s |

One thing got worse. The last of `storm-small` converses up to 0.2 s later, probably since [the first ones' chunks now share the resident's link](before-the-rush.md#the-resync) with its join.

Before that, `ad743d86` and `1ad068d4` ran by turns on 32 cores without AVX-512, with seeds 99201 to 99203. A figure in bold broke a promise.

| | before | after |
|---|---|---|
| `lone-join`: speaks | 1.58, 1.53, 1.68 s | 1.58, 1.62, 1.70 s |
| first screen | 2.34, 2.95, **3.77 s** | 1.37, 1.47, 1.38 s |
| full state | 24.0, 28.7, 29.3 s | 16.5, 20.2, 17.9 s |
| the joiner's CPU | 40, 49, 49 s | 24, 34, 28 s |
| its memory | 298, 290, 293 MiB | 313, 319, 319 MiB |
| `storm-small`: converses, worst | 2.15, 1.91, 2.28 s | 1.59, 1.50, 1.42 s |
| full state, worst | 18.5, 16.8, 19.1 s | 19.6, 20.0, 16.5 s |
| `mute-senders`: full state | 26.4, 26.4, 25.5 s | 30.1, 29.6, 35.2 s |

Two things got worse. The joiner takes 15 to 30 MiB more, which is not traced. And `mute-senders`, whose link is slow, has full state 3 to 10 s later. Single runs point to pacing, which leaves some of a slow link unused.

## At `b41fe913`

[The large runs](the-large-runs-of-0.2.md) have every storm. This is the one at `d8dbd7d2` whose machines lost least to their host, seed 99101.

| seconds since the join was due | half | 90% | last |
|---|---|---|---|
| The join returns | 1.08 | 1.41 | 1.67 |
| The first screen | 1.31 | 1.77 | 2.29 |
| A new message is read | 1.65 | 2.11 | 2.76 |
| The message is heard | 2.10 | 2.76 | 3.40 |
| Full state | 26 | 31 | 57 |

Until it conversed, a newcomer computed on 0.87 cores, and was short of one for 57% of the time. The residents computed on 0.69 and 0.47.

The release `9ad26035` and `b41fe913` ran by turns on 32 cores without AVX-512, with seeds 99501 to 99503. Each had its own lab. The host was busy during the release's third run.

| | `9ad26035` | `b41fe913` |
|---|---|---|
| `lone-join`: the join returns | 1.21, 1.25, 1.09 s | 0.77, 0.81, 0.74 s |
| speaks | 1.64, 1.55, 1.38 s | 1.46, 1.33, 1.45 s |
| converses | 2.53, 2.62, **3.22** s | 1.46, 1.33, 1.45 s |
| full state | 22.3, 22.4, 21.4 s | 12.6, 14.7, 13.8 s |
| the joiner's CPU until then | 36.7, 37.7, 34.2 s | 21.2, 24.6, 21.7 s |
| its memory | 290, 295, 298 MiB | 267, 267, 263 MiB |
| `storm-small`: converses, worst | **3.78**, 2.91, **3.13** s | 1.46, 1.58, 1.39 s |
| full state, worst | 16.7, 17.4, 18.7 s | 15.3, 16.2, 16.3 s |
| `among-strangers`: speaks | | **5.9, 3.4, 4.4** s |
| full state | not within the 150 s of any run | 51, 47, 49 s |
| `mute-senders`: full state | it has no such scenario | 23.3, 20.7, 23.0 s |

Time to speak is no better than the release's. The gain in conversing is all the first screen's.

## What stands in the way

In a storm the median newcomer is about twice from the limit in conversing, and five times in full state.

- **Senders whose keys stall** keep newcomers partial for minutes, and [can leave a state wrong](the-large-runs-of-0.2.md#among-the-slow). That comes first.
- **CPU.** A newcomer uses 31 to 40 s of it until it is full, against a limit of 11, and gets 1.4 cores. [A pushed event still costs 1.4 ms](what-a-pushed-event-costs.md), and the profile is flat. So the tail is that of the slowest machine.
- **The rush** of 2,400 callers for our key takes about a second of CPU.
- **Discovery** triples the time until a newcomer is heard, which is not traced.
