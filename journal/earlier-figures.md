# Figures of earlier commits

[docs/performance.md](../docs/performance.md) has one table from one commit. This is the table that it had until `d8dbd7d2`, with the latest run of each goal at that time.
For many scenarios it is still the only measurement. Most figures are from one or two runs, and they cannot be compared with each other, since commits and machines differ.
The tables before this one are in that page's history.

A figure in bold broke a promise or a must. The *floor* is an estimate of what round trips, bytes and signatures alone cost.
A plain name under "command" is a [scenario](../docs/scenarios.md). Commas separate runs.

| | goal | figure | floor | commit | command | hardware |
|---|---|---|---|---|---|---|
| A lone join: time to converse | 1.2 s | 1.36, 1.38, 1.52 s | 1.07 s | `601370f9` | `lone-join`, seeds 99301 to 99303 | E |
| full state | 11 s | 13.4, 13.4, 14.3 s | 5.6 s | the same | | |
| the joiner's CPU, in the whole run | 18 s until full state | 25.7, 26.0, 27.6 s | 11 s | the same | | |
| peak memory of any server; private | 200 MiB | 287, 306, 294 MiB; 208, 224, 216 MiB | | the same | | |
| in a room whose history is `joined`: speaks; full | | 2.32 s; 34 s | | `c3fcba82` | `lone-join` with `history_visibility = "joined"` | A |
| in a restricted room, through a plain resident: speaks; full | | **3.21**, 2.96 s; 50, 48 s | | `c3fcba82` | `lone-join` with `join_rules = ["restricted"]`, `through = "busiest-stand-in"` and `standing = "invited"` | A |
| on one core: speaks; full; memory | | 2.91, 2.03 s; 58, 49 s; 275, 272 MiB | | `c3fcba82` | `one-core-join`, seeds 71100 and 71101 | A |
| Storm: heard, median; 90%; worst | 1.8 s | 2.5 s; **5.3 s; 8.1 s** | 1.07 s | `5bba6475` | `storm`, seed 99104, without AVX-512 and with [one starved machine](where-the-time-goes.md) | B, 20 |
| first screen, median; 90%; worst | 1.8 s | 1.5 s; 2.97 s; **7.2 s** | 0.5 s | the same | | |
| full state, median; worst; private memory | 25 s | 30 s; **63 s**; at most 292 MiB | 5.6 s | the same | | |
| visible everywhere, p99 | 2 s | **61 s** | | the same | | |
| with AVX-512, the worst: heard; first screen; full state | | **6.1 s**; 2.4 s; 46 s | | a draft of `601370f9` | `storm`, seed 99101 | B, 20 |
| Among the slow: converses, median; worst | 1.8 s | **37 s; 147 s** | | `5bba6475` | `storm-among-the-slow`, seed 99103, without AVX-512 | B, 20 |
| full state, median; worst; private memory | 25 s | **104 s; 173 s; 765 MiB, and that server was killed** | | the same | | |
| with discovery | 2.6 s | not run at full size | | | `storm-named` | |
| Hand to hand: converses | 1.5 s | 1.9 to 2.0 s | | a draft of `30b6a35e` | `hand-to-hand` | F |
| Among strangers: the first screen; heard | 2 s | 2.7 to **4.0 s**; 2.8 to **7.8 s** | | a draft of `601370f9` | `among-strangers` | F |
| full state; if the peak is 150 s old | 35 s | 54 s; **103 s** | 31 s | a draft of `1639fa61` | `among-strangers` | F |
| Home lines: joins; reads; the last peer hears; memory | 1.2 s; 1.2 s; 4 s | 1.5 s; **3.04 s; 9.5 s**; 285 MiB | 0.5 s; 0.6 s; 3.8 s | `d4be3475` | `home-lines` | F |
| A night away | 3 s | no verdict at full size | | | `night-away` | |
| a shorter one: converses; the gap is filled | | 2.1 s; 31 s | | a draft of `0bd58086` | `night-away-short`, seed 64001 | F |
| six minutes away among plain peers: level; memory | | 36, 66, 70 s; at most 188 MiB | | `52b92dcd` | `away-plain-360`, seeds 39361 to 39363 | C |
| A newcomer that is refused the state for 90 s: memory | | 434, **791 MiB** | | `7e1ac5e2` | `late-surprise`, seeds 84021 and 84022; the second was stopped | D |
| Twice the room's capacity: level after; memory | 60 s | **not in 7 minutes; 748 MiB** | | the same | `overload`, seed 84031, stopped before its verdict | D |
| Moving day, a whole community | | not run | | | | |
| Riverbend | the five promises | no verdict: **it needs more than 960 cores** | | `c188f5d9` | `riverbend`, seed 68001 | B, 120 |
| 300 servers at the peak: visible everywhere, p99 | 1 s | 4.9 s | | `4046e1a9` | `peak-300`, cut to 60 s | A, all 32 cores |
| CPU for each delivered event | 150 µs | 275 µs | | `736b8f4` | `full-rate-300` | B, 7 |
| A server among a thousand: memory; bytes sent and CPU for each event | 64 MiB; 1 kB; 150 µs | 180 MiB; 4.4 kB; 729 µs | | `c188f5d9` | `peak-1000`, seed 65001, which kept every promise | B, 30 |
| visible everywhere, median; p99 | p99 of 1 s | 1.8 s; 49 s | | the same | | |
| Send, p99 | 50 ms | 40 to 63 ms | | a draft of `af12990` | `raid`, five seeds | B, 3 |
| Live messages while a deep fork is merged | 1 s | 9.1, 45.1, 9.1 s late | | a draft of `543b5a5` | `deep-fork`, seeds 9313 to 9315 | B, 2 |
| the right state everywhere after the heal | 10 s | 7.3, 7.9, 8.5 s | | the same | | |
| CPU of an empty sync in 500 rooms, over that in one | 1.5 times | 1.00 to 1.02 | 1 | [in the journal](the-index-of-changes.md) | `wade-lab-sync rooms` | B, 1 |
| 10,000 clients follow the room: send to sync, p99 | | 2.2, 2.3, 2.6 s | | `3938261` | `crowd` | B |
| Failover on PostgreSQL, median and worst | 5 s | 5.26 and 6.57 s | | `9a03d9f5` | `failover`, seed 9501 | B, 6 |

- **A:** an AMD EPYC of 32 cores, with three or four runs side by side on eight cores each, and nothing else. Built with `--profile profiling`, without link-time optimization.
- **B:** so many virtual machines of 8 cores that ran nothing else. Their speeds differ by up to a half.
- **C:** three cores of a busy machine, shared by up to five runs.
- **D:** one virtual machine of 30 cores, with three scenarios side by side on cores of their own.
- **E:** one virtual machine of 32 cores without AVX-512 that ran nothing else, one run at a time.
- **F:** eight cores of a busy machine.

Time to speak ends at one peer that is drawn at random, so a run can pass by luck. At `c3fcba82`, the *last* of the 2,397 peers heard after 2.3 and 2.2 s in `lone-join`,
after 3.4 and 3.0 s on one core, and after 3.6 and 3.1 s in the restricted room.

The first version, `1c9a27b`, spoke after 4.0 to 4.5 s in `lone-join`, and had full state after 264 to 291 s.

## At `b41fe913`

The small scenarios ran on one machine of 32 cores without AVX-512, on seeds 99501 to 99503. [The large runs](the-large-runs-of-0.2.md) has the storms.

| scenario | what is measured | figure | must | goal | floor |
|---|---|---|---|---|---|
| `lone-join` | time to converse | 1.46, 1.33, 1.45 s | 2 s | 1.2 s | 1.07 s |
| | time to full state | 12.6, 14.7, 13.8 s | 15 s | 11 s | 5.6 s |
| | the newcomer's CPU until then | 21, 25, 22 s | 26 s | 18 s | 11 s |
| | its peak private memory | 179, 178, 177 MiB | 512 MiB | 200 MiB | |
| `storm-small` | time to converse, at worst | 1.46, 1.58, 1.39 s | 3 s | | |
| | time to full state, at worst | 15.3, 16.2, 16.3 s | 35 s | | |
| `mute-senders` | time to full state | 23.3, 20.7, 23.0 s | 60 s | | |
| `among-strangers` | time to converse | **5.9, 3.4, 4.4 s** | 3 s | 2 s | |
| | time to full state | 51, 47, 49 s | 65 s | 35 s | 31 s |
