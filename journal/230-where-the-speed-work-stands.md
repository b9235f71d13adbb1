# Where the speed work stands

The designs of 140 to 193 were measured on a machine that had far too much to do. These are the runs that had
a machine to themselves, or nearly. None was on separate machines.

## One join into the full-size room

`lone-join`: 300 messages a second, every real server on 2 cores, 100 Mbit/s and 80 ms. The baseline and `b20d91d` took
turns under the same lab, on 32 cores that were a quarter busy.

| seed | 7101 | 7102 | 7103 | the baseline, on the same seeds | goal |
|---|---|---|---|---|---|
| the join returned, s | 0.96 | 1.47 | 1.39 | 1.38, 1.58, 1.37 | |
| first read a message, s | 1.12 | 1.56 | 1.48 | 7.01, 7.41, 7.02 | |
| **time to speak**, s | 1.80 | 2.49 | **4.78** | 7.01, 7.40, 7.02 | 1.0 |
| **full state**, s | 32.7 | 41.4 | 48.1 | 268, 261, 258 | 20 |
| the newcomer's CPU until then, s | 51 | 66 | 72 | 312, 318, 314 | |
| it received, MB | 120 | 126 | 144 | 1,455, 1,450, 1,424 | |
| its peak memory, MiB | 276 | 281 | 282 | 439, 390, 361 | 256 |
| its disk, MB | 137 | 138 | 138 | 534, 529, 530 | 160 |
| the busier resident sent, MB | 180 | 282 | 357 | 2,059, 2,181, 2,028 | |

All five promises held in all three, and the baseline broke `join` in all three. But the checker holds joining, sending and
reading to 3 s, and not being *heard* by a plain peer, which is the last part of time to speak and now the longest. On seed 7103 that took 4.78 s.
The resident's uplink peaked at 93 Mbit/s in that run, and at 60 and 70 in the others. With three Wade servers
to share 2,400 plain ones, the carriers are the very servers that send the chunks. That is a lead, and not a diagnosis.

Full state is bound by the newcomer's two cores ([220](220-where-a-lone-resync-spends-its-time.md)).

## Three hundred real servers

`peak-300` at `b20d91d`, seed 501, once, with builds taking a third of the machine. It had never reached a verdict before. It now
has 15 s before the load in which servers fetch each other's keys, which the baseline's runs did not.

| | | goal |
|---|---|---|
| promises | all five kept, over 3.5 million copies | |
| time to speak, ten joins | 1.19 s median, 1.33 s at worst | |
| visible everywhere | 470 ms median, 1.62 s at p99 | 1 s |
| send, p99 | 23 ms | 50 ms |
| CPU for a delivery, at 37.5 a second | 958 µs, from 3,600 | 150 µs, at 300 a second |
| the busiest uplink | 3.0 Mbit/s among founders, 9.9 for a newcomer that handed on chunks | 50 |
| a founder's memory | 74 MiB median, 81 at worst; a resident's 109 | 96, among a thousand |

## Storms

**The full-size storm has not been measured on this code.** On 32 cores the lab could not even send its load, and we stopped it. A third of
the machine went to the kernel's search for a free port in the lab's relays, which is mended. But fifty resyncs alone are 3,000 seconds of CPU
within a minute, so it needs several machines.

STORM

## Not run

`peak-1000`, `full-rate-300`, `relays-killed`, `chaos` and `storm-resident-dies` at their sizes. `long-history` was stopped after
13 minutes of import and 3 GB, about a sixth of the way.
