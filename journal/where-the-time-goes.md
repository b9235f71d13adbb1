# Where the main job's time goes

## The questions

Seventy servers of two cores each need more cores than one machine has, so each run of `storm` takes twenty machines of 8 cores. The questions were written down before the runs.

1. At `ad743d86`, how do a newcomer's first seconds and its resync divide into computing, sending, disk and waiting, and why are the last ones last? Seed 99101.
2. At `1ad068d4`, the first screen comes with the join, the state costs less and sending is paced. Does the same seed now keep `join`, and where does the time go? Then once more on a new seed, 99102.
3. Those machines were of another kind, and newcomers took 100 MiB more. Is that the machines or the code? `ad743d86` runs on the same ones, with seed 99102.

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

## On one quiet machine

`ad743d86` and `1ad068d4` ran by turns on 32 cores without AVX-512, with seeds 99201 to 99203. A figure in bold broke a promise.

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

## What stands in the way

The median newcomer is 2.2 times from the limit in conversing, and 5.6 times in full state.

- **CPU, still.** A newcomer uses 39 s of it until it is full, against a limit of 11, and gets 1.25 cores. Much of that is the room's own traffic, which goes on.
  In `lone-join` at `ad743d86` a founder took 0.56 cores for 300 pushed events a second, which is 1.9 ms each. Its profile is flat: the room's writer 22%, system calls 18%, the allocator 9%, new connections 6% and signatures 6%.
  The stand-ins are plain, so nearly every event comes in a transaction of its own.
- **The pace of chunks.** A resident gives whole states 8 MB/s, and a newcomer waits 2 s for its first message. That alone puts full state at about 14 s.
- **Being heard** did not change. It takes the 2,400 calls for our key, and [the answer to the join still comes behind their start](the-first-screen.md#what-is-left).
- **A starved server** falls behind for minutes and grows. Nothing yet sheds its load.
