# The upsets again

Every full-size run after the work on speed, the bad ones too. The machine has 32 cores and was shared: its load was 60 to
150, against 30 in [090](090-upsets-that-the-checker-measures.md). The builds were optimized without LTO.

- **A** is b20d91d, and **B** is that with [225](225-leave-out-only-the-losers.md).
- **C** is 36005ab with [226](226-building-on-the-residents-word.md).
- **D** is 6d5e42c with [227](227-a-list-beside-the-last-list.md).

| `deep-fork` | seed | verdict | deep | stall | echo | side room | right state, after the last event |
|---|---|---|---|---|---|---|---|
| A | 22502 | kept | 11,104 | 8.6 s | 0.23 s | 0.80 s | 0.64 s |
| B | 22502 | kept | 11,101 | 13.7 s | 0.38 s | 1.45 s | 1.18 s |
| D | 22503 | kept | 11,291 | 10.2 s | 0.34 s | 1.02 s | 0.87 s |

| `late-surprise`, seed 22501 | verdict | overturned | full | stall | echo | side room |
|---|---|---|---|---|---|---|
| B | stopped after 250 s, with the timelines 100 s behind | | | | | |
| C | `join` broken, 28 late | 11,250 | 217 s | 20.7 s | 1.58 s | 4.77 s |
| D | `join` broken, 63 late, and inconclusive | 5,187 | 242 s | 10.5 s | 2.71 s | 4.46 s |
| D, with the lab mended | kept | 11,250 | 149 s | 3.2 s | 1.52 s | 1.51 s |

In the B runs two servers of each scenario shared their cores. Three shorter runs were only for profiles.

**The lab stood still.** I blamed the late messages on the joiners' work at the edges, halved that, and they were as late
as before. They were late on both joiners at the same moments, even to their own clients. Just then the joiners used one core
of their two, and the lab began sends up to 0.8 s after they were due. A stand-in holds the shared room's lock while it lists a
state, and all who want to add an event block their threads, which were the clients' threads too. The stand-ins now have their
own. The last run also had the quietest machine, so one run does not say how much of its gain is from that.

**Left open in the lab.** In the inconclusive run the ordinary churn had the departed admin join again after 0.17 s, which
made half of the forgeries valid. Any run may do that.

**The goals.** Both stalls miss 250 ms by far. The fork is resolved within 2 s. The joiners turned full 6.6 and 11.4 s after
their last request for an edge's state, and about 30 s after storing the first state. A merge of two renames takes 21 and 28 µs
with 1,800 members, in versions 11 and 12, and 24 µs in both with 180,000.

The referee, at full size and 300 messages a second, with the server on two cores. All six passed, with the exact state.

| | speak, B | full, B | speak, D | full, D |
|---|---|---|---|---|
| `--surprise` | 0.12 s | 81 s | 0.07 s | 40 s |
| `--dead 0.3 --dead-hang` | 0.10 s | 82 s | 0.05 s | 35 s |
| `--hide-servers 30` | 0.20 s | 89 s | 0.07 s | 44 s |
