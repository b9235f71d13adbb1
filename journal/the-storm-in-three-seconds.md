# The storm in three seconds

Seventy servers of two cores need more cores than one machine has, so each run takes twenty machines of 8 cores. [where-the-time-goes.md](where-the-time-goes.md#method) has the method and the limits.

## The questions

Each was written down before its run. Seed 107001, which brings thirty joins within five seconds, is for tracing. The verdict is by 112001, 112002 and 112003, and 112004 among the slow.

1. At `3f5e842b`, where does a storm's time go, which hop makes a first message late, and how much of that is the lab's own lag? `storm`, seed 107001, with the delegates' debug log.
2. Why is `storm-named` three times as late? The same seed, machines and log, with a notary, and a profile of the servers of three machines.
3. What gives way first in `storm-among-the-slow`, before the window is built? The same machines, and seed 112004.
4. Do the new pacing, lines of their own for callers, and different lanes for the two residents shorten the tail? `storm` and `storm-named` on seed 107001, with the residents' profiles, and the old build on the same machines. When does the flag end, and which server makes messages 100 s late?
5. Does the new pacing cost a home line anything? `home-lines` needs more quiet cores than were free, so pairs of those machines play it on both builds.
6. What do the window, witnesses side by side and a thread for joins gain? And then the users' own thread, with live events before the resync? The same machines and seeds, for all three storms.
7. Where do the limits lie with the window? The starved server's scenarios, `late-surprise` and `overload` each fill a machine of 8 cores, and varied fivefold on a shared one. So each machine plays one, on seeds 78001 to 78003.
8. Does the whole meet the musts, on seeds that it was not tuned to? `storm` on 112001 and 112002, and on 112003 without a notary, each after `74815e76` on the same twenty machines. Does a storm among the slow now come to rest? And do `raid`, `deep-fork` and `all-back` keep their promises, on a machine each?

## Before: `3f5e842b`

The three runs shared twenty machines with AVX-512 IFMA. The build has no link-time optimization, and the first two runs wrote a debug log of about 8 MB for each server.
In the first, the hosts took 34, 19, 18 and 11% of four machines, and 6% or less of the others. It broke `join`, and kept the other four promises. The lab could not yet time the interim flag.

| `storm`, seconds since the join was due | limit | half | 90% | last | the long tail |
|---|---|---|---|---|---|
| The join returns | 0.5 | 1.12 | 1.55 | 4.2 | 2.7 |
| The first screen | 0.5 | 1.33 | 1.82 | 7.9 | 6.0 |
| A new message is read | 0.6 | 1.78 | 2.51 | 4.2 | 1.6 |
| The message is heard | 1.07 | 2.01 | 2.90 | 7.6 | 4.7 |
| Full state | 5.6 | 21 | 34 | 69 | 34 |

| | lasted | computing | short of a core | in `fsync` | sending | receiving | waiting |
|---|---|---|---|---|---|---|---|
| Until it converses, the first 45 | 2.1 s | 0.81 cores | 49% | 9% | 20 Mbit/s | 20 Mbit/s | 30% |
| the last 5 | 4.9 s | 0.83 | 68% | 11% | 11 | 16 | 23% |
| From then until full, the first 45 | 19 s | 1.45 | 56% | 9% | 23 | 34 | 2% |
| the last 5 | 52 s | 1.23 | 60% | 13% | 4 | 16 | 1% |
| The two residents | 84 s | 0.83, 0.85 | 31, 33% | 3, 4% | 33, 22 | 9, 7 | 30, 20% |

A send took 13 ms typically, and 374 ms in the slowest 1%. A message was visible everywhere after 14 s typically, and 100 s in the slowest 1%. The median newcomer had used 30 s of CPU when it turned full, and the worst server took 334 MiB.

**Why the last were last: slower machines.** Five were heard late, and the two worst shared the machine that lost 34%. Those two and one on the machine that lost 19% were the three that needed over 60 s for full state.

**The same three decide the typical time to be visible everywhere.** They acknowledged a push within 3 to 5 s, showed messages 10 to 30 s late for as long as their resync lasted, and were level within seconds of its end. So the resync outcompetes the live events.
Founders showed 99% of messages within 0.7 s, or 1.6 s at worst. Every newcomer was 1 to 5 s late for a tenth of its first ten seconds' messages.

**The lab's own lag** was up to 0.36 s, and came on all threads of a machine at once. A stand-in that listed the state held the machine's one copy of the room, and the others waited behind the next write. It now reads in short turns.

| | heard: half; last | late | full state: half; last | memory: worst | |
|---|---|---|---|---|---|
| `storm-named`, with a notary | 7.6; 15.3 s | 49 | 32; 70 s | 440 MiB | The joins returned after 1.6 s. It kept the other four promises. |
| among the slow | 3.05 s | 25 | 85 s; one not in 180 s | 656 MiB | The lab stopped it. One first screen took 119 s. |

Among the slow, servers asked for a state's IDs 7,191 times, against 1,130 in the plain storm, and began to read the present 160 times. The newcomer that stayed partial had stored the state, and then asked for one later state after another.

**What this chose.** Machines were busy, so each is given less to do, and live events go before the resync. With names the time is spent waiting, so that is a matter of how servers coordinate.
