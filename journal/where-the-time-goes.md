# Where the main job's time goes

## The questions

Seventy servers of two cores each need more cores than one machine has, so each run of `storm` takes twenty machines of 8 cores. The questions were written down before the runs.

1. At `ad743d86`, how do a newcomer's first seconds and its resync divide into computing, sending, disk and waiting, and why are the last ones last? Seed 99101.
2. At `1ad068d4`, the first screen comes with the join, the state costs less and sending is paced. Does the same seed now keep `join`, and where does the time go? Then once more on a new seed, 99102.
3. Those machines were of another kind, and newcomers took 100 MiB more. Is that the machines or the code? `ad743d86` runs on the same ones, with seed 99102.

## Method

The lab samples every joiner and resident ten times a second: its CPU, its worst-served thread's wait for a core, its time in `fsync`, and its bytes each way. It is *waiting* in a tenth of a second in which it used under half a core and under half of its link.
The shares overlap, since a server has threads. The build has no link-time optimization. The machines had no AVX-512, and the same import took from 23 to 48 s on them. Each ran three or four servers, pinned to two cores each, beside 1.0 core of stand-ins and links, which have priority.

**The limit** is counted for a link of 100 Mbit/s and 80 ms, and two cores.

| | how it is counted | s |
|---|---|---|
| The join returns, with the first screen | Three round trips for the offer, three for the resident's call for our key, and 0.04 s of checks. | 0.5 |
| The message is heard | The join is taken at 0.44 s and pushed. A peer needs 0.24 s for our key, behind half of 2,400 such calls on our link (0.27 s), and then gets the message. | 1.07 |
| Full state | One second, and 58 MB at 12.5 MB/s. Its 400,000 events take 11 s of CPU at best, which two cores do in the same time. Fifty newcomers need no longer if they pass the chunks on. | 5.6 |

## The storm at `ad743d86`

Seed 99101 brings ten joins within a second three times, and then twenty within 1.2 s. It broke `join`, and kept the other four promises.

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
