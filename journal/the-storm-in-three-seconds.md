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

## The steps

All are `storm` on seed 107001 with the debug log, one run each, on one set of twenty machines. So a row's gain is that of its changes together, and of the hosts' mood. [The hops](a-first-messages-hops.md#the-hops) have the same runs.

| what was added | the hosts took, at worst | heard: half; last | late | full state | the flag has ended | visible everywhere: median; p99 |
|---|---|---|---|---|---|---|
| [pacing](pacing-by-the-link.md), lanes, and lines for callers | 24% | 2.22; 4.34 s | 9 | 24; 51 s | 142; 170 s | 0.6; 28 s |
| [the window](the-writer-pulls.md), [witnesses side by side](hearing-witnesses-side-by-side.md), and [a thread for joins](a-first-messages-hops.md) in place of the lines | 24% | 2.03; 3.80 | 3 | 25; 54 | 44; 65 | 3.1; 23 |
| [users, then live events, then the resync](users-go-first.md) | 7% | 1.74; 3.91 | 1 | 20; 34 | 38; 60 | 0.45; 11 |
| joins' own reads, and prompt loops | not kept | 1.52; 3.22 | 1 | 21; 31 | 40; 61 | 0.36; 8.2 |
| witnesses by lot, prompt connections for users, and no push that holds a link while it gives way | 6% | 1.53; 2.40 | 0 | 21; 31 | 40; 49 | 0.43; 9.2 |

The last was the first full-size storm to keep every promise. The others broke only `join`.

## The verdict: `836dc34d`

Each seed had its own twenty machines with AVX-512 IFMA, on which `74815e76` played first, under the same lab and with no debug log. Its runs were stopped after their load, and so have no verdict.
The hosts took at most 4, 10 and 23% of a machine from the new build, and 3, 6 and 22% from the old. Commas separate the seeds 112001, 112002 and 112003, and the last has no notary. Bold misses a must.

| seconds | must | goal | `74815e76` | `836dc34d` |
|---|---|---|---|---|
| heard: median | | | 1.92, 2.17, 2.14 | 1.35, 1.52, 1.63 |
| heard: the last | | | **3.04, 4.04, 3.73** | 2.30, 2.27, 2.43 |
| heard late, of fifty | none | | **1, 4, 8** | 0, 0, 0 |
| converses: median | 2.1 | 1.4 | | 1.48, 1.70, 1.79 |
| converses: the last | 3 | 1.8 | | 2.30, 2.49, **4.29** |
| full state: median | | | 19, 26, 21 | 17, 21, 20 |
| full state: the last | 60 | 25 | 30, 42, **75** | 32, 51, 38 |
| the flag has ended, the last | 75 | 30 | **39 and 40 still stood** | 59, 73, and excused |
| visible everywhere, p99 | 5 | 2 | | 3.5, **7.2, 73** |
| the worst server's MiB | 512 | | 380, 400, 431 | 322, 345, 347 |

The first two kept all five promises. The third broke `join`, since one newcomer read nothing from a server other than its resident for 4.3 s. Its flags stood for want of dead moderators' keys.

**The old build was better than its reputation.** Under the mended lab and on quiet hosts it was late for one to eight, where it had been late for 23 and 30. So much of what looked like the server was the lab and the hosts.

| seed 112002, seconds since the join was due | limit | half | 90% | last | the long tail |
|---|---|---|---|---|---|
| The join returns | 0.5 | 0.87 | 1.08 | 1.31 | 0.2 |
| The first screen | 0.5 | 0.99 | 1.28 | 1.43 | 0.1 |
| A new message is read | 0.6 | 1.64 | 2.04 | 2.49 | 0.5 |
| The message is heard | 1.07 | 1.52 | 1.86 | 2.27 | 0.4 |
| Full state | 5.6 | 21 | 31 | 51 | 20 |
| The flag has ended | | 58 | 68 | 73 | 6 |

| | lasted | computing | short of a core | in `fsync` | sending | receiving | waiting |
|---|---|---|---|---|---|---|---|
| Until it converses, the first 45 | 1.7 s | 0.76 cores | 43% | 9% | 25 Mbit/s | 23 Mbit/s | 35% |
| the last 5 | 2.3 s | 0.80 | 53% | 12% | 20 | 23 | 30% |
| From then until full, the first 45 | 21 s | 1.42 | 65% | 11% | 27 | 32 | 3% |
| the last 5 | 38 s | 1.33 | 75% | 8% | 12 | 21 | 0% |
| The two residents | 62 s | 0.95, 0.62 | 52, 25% | 6, 3% | 33, 27 | 9, 8 | 15, 52% |

A send took 13 ms typically, and 85 ms in the slowest 1%. The last to turn full had more work: the median newcomer used 31 s of CPU, and the worst 69, since the room's traffic goes on meanwhile.

### What stands in the way

- **Being heard** is within 1.3 to 1.5 times its limit at the median. Reading a new message now often comes later than that, since each new sender's key costs a connection.
- **Full state** takes three to four times its limit, and the newcomers are short of a core for two thirds of it. A live event [still costs 1 ms](what-an-event-costs-a-room-that-is-behind.md), with a flat profile.
- **The flag** waits for the plain witnesses' uplinks. The first two storms asked plain peers for 557 and 355 lists, so that second storm is sooner, and hardly smaller.
- **Visible everywhere** is decided by the newcomers' first seconds. In the first of the steps, three of them missed 26 to 690 messages in their timelines, which had been sent before their origins knew of the join. Those came in the gap of an empty `limited` sync, 5 to 15 s later.
  The lab's client fills no gaps, and the checker takes an empty sync as no evidence. It then counts such a message until a later gap or the run's end, so **the p99 is an upper bound.** We did not trace the 73 s.
- **With discovery** [most are still late](a-first-messages-hops.md#with-discovery). Real servers have names, so that is the largest miss.

## Among the slow

All are seed 112004, and a letter names a set of twenty machines. Five of the drawn hearers stall or crawl, so five late newcomers is the least. **No run reached a verdict,** and none met the target.

| build | set | heard: median; late | full state: half; last | MiB: median; worst | how it ended |
|---|---|---|---|---|---|
| `3f5e842b` | A | 3.05 s; 25 | 85 s; one not in 180 s | 533; 656 | The lab stopped it. |
| the second of [the steps](#the-steps) | B | 1.80; 9 | 89; 176 | 574; 672 | All fifty were flagged four minutes after the load, and we stopped it. |
| the same | C | 2.62; 16 | 95; 171 | 591; 707 | We stopped it after its load. |
| the third | D | 2.20; 15 | 60; one not in 180 | 544; 695 | The lab stopped it. |
| the fourth | B | 3.56; 28 | 104; two not in 180 | 607; 697 | The lab stopped it. |
| the fifth | E | 1.94; 5 | 62; 128 | 568; 649 | We stopped it after its load. |
| `836dc34d` | B | 4.58; 32 | 82; six not in 180 | 605; 768 | The lab stopped it. |
| the same | E | 2.16; 10 | 61; 151 | 586; 696 | Eight minutes after the load 47 were flagged, and we stopped it. |

**We first took the run on B for a regression** of the last changes, and suspected the narrowing window of chunks. The same build on E was like its predecessor there, so it stayed.
But B was good with the second step and bad with both later builds, while its hosts took little. So the steps in between may hurt where a resident is short of a core. That is not traced.

The memory is that at the end of the load. It is higher than before in every run, by 10 to 70 MiB at the median.

**What stands in the way.** While keys stall, servers go on without different changes of state. Each newcomer is then told over a hundred states beside its join, and each lacks some change once the keys have come.
[Correcting them together](bugs/corrections-came-one-at-a-time.md) was not enough. In the last run the servers asked for a state's IDs 25,855 times and took 505 corrections. At its end thirty were flagged only as disputed, and 17 were still authorizing again.
The load had ended with 1.7 million deliveries outstanding, and 333,000 were left three minutes later. An [earlier run](where-the-time-goes.md#both-storms-at-5bba6475) had 226,000 by then.
So the cure must keep so many states from being told, or derive them all from one. Tuning the hearings will not do.

## At the limits

Each run had a machine of 8 cores to itself, which is fewer than `raid` and `deep-fork` ask for. The seeds are 78001 to 78003, and `3f5e842b` played the first. [The starved server and `late-surprise`](the-writer-pulls.md#the-runs) have their own tables.

| | `3f5e842b` | `836dc34d` | the worst server's MiB |
|---|---|---|---|
| `deep-fork` | kept every promise | kept every promise three times | 228 |
| `all-back` | kept every promise | kept every promise three times | 170 |
| `hand-to-hand` | | kept every promise, in one run | 190 |
| `raid` | no verdict | no verdict three times. We stopped each audit after a quarter of an hour. One of the fifteen newcomers was heard late. | 215, of the newcomers |

`overload` is far too much for these machines, and no run was level at its audit. `3f5e842b` broke `saved`, `join` and `converge` on 78001, in 309 MiB.
The fourth step's build broke `join`, `converge` and `order` on 78001, and `saved`, `join` and `converge` on 78003, in 352 and 396 MiB. Both had no verdict on 78002 after forty minutes. Only the one `order` cannot be explained by being behind, and it is not traced.

In `home-lines`, on seeds 112011 to 112015, the new pacing alone took the worst time to be heard from 9.2 to 4.2 s, and the worst full state from 103 to 156 s. `836dc34d` replayed the two slowest, on one machine each:
3.5 and 82 s for the first, and 8.9 and 157 s for the second, which broke `join`.

`lone-join` ran on both builds on the same three machines, the new one first. Full state took 16.0, 13.2 and 15.9 s before, and 14.3, 12.0 and 16.4 s after. The flag ended after 133 to 136 s before, and 24 to 30 s after.
The newcomer's peak rose from 267–278 to 307 MiB, probably since three witnesses' lists now come at once. The one old run that reached a report conversed in 1.45 s, against 1.55. One more run of the new build, on a machine that lost 32% to its host, took 2.2 and 27 s.

## What it cost

The clusters took 2.1 million core-seconds. About a tenth of that went on machines that stood idle, on a run whose program had not been copied, and on audits that never ended.

A second reader compared the lab with what it had been. The notary's thread and the short turns make a storm easier, and are fair to real peers. So is a domain for each named server, though a clump from one domain is now played nowhere. Timing the flag makes it harder.
