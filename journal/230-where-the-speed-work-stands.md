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

**`peak-300` itself had reached no verdict**, until [260](260-a-room-that-starts-cold.md). Later figures are in [262](262-three-hundred-a-second.md). At `ced0e14` the lab's relays ran out of files after 23 s. Its servers start with
nobody's keys, so presumably they take every peer for plain and connect to all of them. For a while the scenario gave them 15 s to fetch keys first, which hid that.
That easier form is gone. Here it is at `b20d91d`, on seed 501, with builds taking a third of the machine.

| | | goal |
|---|---|---|
| promises | all five kept, over 3.5 million copies | |
| time to speak, ten joins | 1.19 s median, 1.33 s at worst | |
| visible everywhere | 470 ms median, 1.62 s at p99 | 1 s |
| send, p99 | 23 ms | 50 ms |
| CPU for a delivery, at 37.5 a second | 958 µs, from 3,600 | 150 µs, at 300 a second |
| the busiest uplink | 3.0 Mbit/s among founders, 9.9 for a newcomer that handed on chunks | 50 |
| a founder's memory | 74 MiB median, 81 at worst; a resident's 109 | 96, among a thousand |

A second run, at `ced0e14`, began while other work had the whole machine. It kept all five promises too, with a p99 of 7.7 s until visible
and 3.1 s to send.

## Storms

**The full-size storm has not been measured on this code.** On 32 cores the lab could not even send its load, and we stopped it. A third of
the machine went to the kernel's search for a free port in the lab's relays, which is mended. But fifty resyncs alone are 3,000 seconds of CPU
within a minute, so it needs several machines.

A tenth of it fits: 240 servers, 40,000 events and 30 messages a second, with all 20 founders and 50 newcomers. This is `b524070`, on a
machine that was a fifth busy. The baseline took turns with it, and finished none of its three runs within their 220 s.

| seed | 7201 | 7202 | 7203 |
|---|---|---|---|
| the slowest had joined and read after, s | 1.05 | 1.21 | 1.14 |
| time to speak, median, s | 1.09 | 1.40 | 1.76 |
| **time to speak, the slowest**, s | 1.68 | **4.21** | 2.88 |
| full state, the slowest, s | 4.9 | 7.9 | 6.6 |
| the busier resident sent, MB | 24 | 33 | 32 |
| residents' own sends, p99 of about 35, ms | 8 | 172 | 63 |

All five promises held. An earlier run on a busy machine had 5.3 s, for which I blamed the machine, and seed 7202 shows that it is
not only that. In that earlier run the founders had every first message within 2.4 s, and plain peers took up to 5.7 s, worst in a clump that came 3 s
after another. So the tail is in the carriers. Part of it may be the lab's: on one machine the stand-ins close each connection once
about 4,000 are open, which the first clump reaches. We have not told the two apart.

## A million seeds

The engine's two differential tests, of any order of arrival and of a partial join, each ran seeds 1,000,000 to 1,500,000. The engine changed
meanwhile, and the last 57% ran on `6d5e42c`. Two seeds failed, for one cause ([201](201-an-auth-event-that-nothing-vouches-for.md)), and are kept.
`late-surprise` also kept all promises at `ced0e14`, on seed 8801, with a stall of 4.3 s and a time to speak of 2.4 and 4.3 s.

## Not run

`peak-1000`, `chaos` and `storm-resident-dies` at their sizes, and the simulator's 100,000 seeds. `long-history` was stopped after
13 minutes of import and 3 GB, about a sixth of the way.
