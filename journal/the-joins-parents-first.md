# The states of a join's parents come before all that needs them

## The problem

In a full-size `storm` at `9ad26035`, 29 of 50 newcomers were partial after seven minutes. Three of the twenty machines were slow, so the stand-ins on them sent events and gave no keys in time.
`mute-senders` shows the same with one newcomer: two busy members stall until 73 s after the join, and no run turned full before that ended.

A witness has such a member's key. But it counts for a new event only if it fits the state at our join, which takes the states before all the join's parents. Those waited for the key in four ways:

1. A request to a Wade server named 255 other boundary events, chosen by ID. Children of keyless events are boundary events too, and crowded the other parents out.
2. A batch supplied nothing until all its states were assembled, and some waited for such keys.
3. The parents lost their priority after the first state, and the lane takes one request at a time.
4. In a batch, a parent's state was assembled as an ordinary state, and not as the one at the join. So two parents that differed by one event of a silent server waited for each other, with no crowd at all.
   We found this one by reading, and its test hangs for two minutes at `9ad26035`.

## Options

| | |
|---|---|
| Take a witness's key without the fit | Not built. The fit is what stops a forged key. |
| Always ask for the state at the join itself | Not built. It would be one server's word where we can resolve the parents' states ourselves. |
| Hold all other searches until the state at the join is known | Not built. After a rejoin a parent may have its state already and never turn up as a search, so the machine cannot tell that, and would wait 30 s. |
| Cut each batch off after a few seconds | Not built. A large difference would never finish, and a slow key would count as an unusable state. |
| The parents apart, with a slot of their own | Chosen. |

## The choice

The parents are asked about together, and their requests count only each other for a place in the lane. Other searches wait only while a parent's search is open and has met no denial, which is for economy: nothing depends on it.
An unusable state counts against nobody until the one at the join is known. Otherwise it would bring in the plain lane, whose lists fill the link.

A batch supplies each state as it is assembled. The requested one goes last, because the request is cancelled when the room has that. Once it is assembled, the rest get 2 s without progress.

`mute-senders`, on four cores that a load of 100 to 200 of low-priority work shared. Each figure is a single run.

| | seed | all parents known | full state |
|---|---|---|---|
| `9ad26035` | 1 | after the stall | 126 s |
| the parents first, with debug logging | 1 | 25 s | 67 s |
| and the oldest searches first in a batch | 1, 2, 3 | not logged | 27, 27 and 26 s |

The seeds were chosen beforehand, and the last three runs kept every promise. The first two also read nothing for 5 s once. About 22 s are the snapshot on that uplink.

Rulings 31 and 32 then changed what becomes of the stalled members' events: no witness's key verifies them, so they wait until the stall ends. These runs are of unoptimized builds.

| seeds 1, 2 and 3 | full state | settled after the stall | |
|---|---|---|---|
| with ruling 32 alone | 34, 39 and 33 s | 27 s, not in 120 s, and 73 s | Seed 2 broke `saved`. The newcomer was still taking events in, and had used 181 s of CPU. We did not trace that. |
| with both | 29, 27 and 56 s | 27, 33 and 45 s | All promises were kept. The machine's load was over 300 during seed 3. |

## What failed

**The parents alone were not enough.** They were known half a second after the snapshot, and the re-authorization then stood for 25 s at one event beside the join. Batches were still filled by ID, from
over a thousand children of keyless events, nearly all of which needed no state once their parents had verified. Batches now take the oldest searches first.

## The full-size storm

**The question.** Does `storm` end now, with full state on all fifty within 90 s and the other four promises kept? On one machine `mute-senders` and `storm-small` do.
But both passed their forerunners while the storm was broken. It has 70 real servers that need 160 cores, and what stopped it was machines of uneven speed. So it takes twenty machines of 8 cores.
The seed is 96201, on which 29 of 50 were partial after seven minutes.

It ran once, on `9f69e051` without link-time optimization, and cost 69,000 core-seconds. The scenario now has a notary, which the earlier storms lacked.

| median and worst | `9ad26035` | `9f69e051` |
|---|---|---|
| the join returned | | 1.3, 2.2 s |
| heard | | 2.1, 3.4 s; **1 late** |
| first screen | | 4.0, 6.3 s; **49 late** |
| full state | 29 of 50 partial after seven minutes | 30, 76 s |
| visible everywhere, median and p99 | | 0.7, 3.9 s |
| memory of the worst server | 666 MiB | 359 MiB, of which 277 private |

**It ends.** `saved`, `partial`, `converge` and `order` held. `join` broke by the first screens, as in every earlier storm.

- 48 had full state within 41 s. The other two shared one machine, and took 74 and 76 s. They had every chunk within 14 s, and then checked them for 44 s. So that machine was probably short of CPU.
- The longest stall of one deliverable message was 135 s. That is not traced.
- One storm is one draw of the machines, and none was as slow as those that showed the bug. `mute-senders` is the evidence for that case.
