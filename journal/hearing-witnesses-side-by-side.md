# Witnesses are heard side by side

## The problem

In a full-size storm, 34 of 50 newcomers kept the interim flag until its timer ran out, two minutes after full state. In the run before it was 39. No fault was injected.
For as long, such a server lets no plain joiner in, and none at all into a room that is not open.

One newcomer's log shows why. It was full at 0 s, and both Wade witnesses had agreed by 0.5 s. Plain witnesses were then asked at 30, 38, 68, 98, 128 and 158 s.
The driver carried out one hearing at a time, and the machine put 30 s between plain ones. A dead witness held up the driver for its 10 s, in each round.

Plain witnesses were also asked again for each state that was told later. Two in five newcomers had from one to five of those.

## Options

| | the flag ends | why not |
|---|---|---|
| Stop at two witnesses | at once | One honest witness must be enough (ruling 9). |
| Keep one hearing at a time, without the pauses | after the sum of all lists and timeouts | Synapse takes many seconds to build a large list, and one witness that stalls still hides all behind it until the timer. |
| Fetch the lists during the resync, and keep a hash of each | with full state | The event to ask about is one that descends from all told states, and those are known only at the end. The lists would also take the cores and the link when they are shortest. |
| Call the roll at the join | up to 10 s sooner | A newcomer is at its busiest then. A witness that it wrongly found absent would not be awaited, and a false state would lose its flag sooner. |
| **Hear them side by side, at once** | after the slowest, or the roll call's 10 s | |

Only the last was built.

## The choice

Each hearing is a task, and the machine knows which are under way. That replaces two special cases, which cut short a stranger's hearing and an absent witness's.

- Three plain witnesses give a list at a time, since each takes over 10 MB to hold. One that has missed the roll call takes no seat, and is still asked.
- An answer counts only if nobody has corrected that state since the question. Otherwise the witness is asked again.
- Further lists, for states that the first cannot stand for, are asked of one witness at a time, and not while a Wade witness may confirm the state.
  A witness that was spared such a list counts as heard only once the state is confirmed.
- A witness that fails while the room awaits it is asked again after 2 s, then 4 s, and so on. Before, it waited for the end of a round of up to 32 strangers.
- A sender that joined after us is not asked about a confirmed state. It could only say 404, and was then asked again for an hour.

A small room still waits 30 s before it asks plain peers, since Complement's rooms are small and it fails on a request that it does not expect. Then it asks them all together.

## Measured

Each column is one full-size `storm` of seed 107001. Other changes came between them, but none to the cross-check.

| | before | side by side |
|---|---|---|
| newcomers whose flag ends by its timer | 34 | 0 |
| from full state until the flag ends | 120 s for those | 9 to 31 s |
| from the join until it ends: half, 90%, last | the lab did not read it | 44, 59 and 65 s |
| lists from each live plain witness | not all were reached | 50, one for each newcomer |

For the first twenty newcomers the wait was the roll call's 10 s, since two of the witnesses are dead and silent. Their five lists took 9 s.
The last thirty waited for up to 31 s. All had begun with the same two live witnesses, and shared those uplinks for 17 s while three others idled.
So the order is now drawn by lot, which came after that run. Thirty lists take a witness's 100 Mbit/s some 23 s in any order, and only asking during the resync could hide that.

## Later states

A state that is told after the flag has ended is checked by the Wade witnesses at once. If one confirms it, the plain ones could be left out. But then two liars would be enough.
So those states are gathered for five minutes, and each plain witness gives one list for them all. Until one is confirmed, plain witnesses are asked after 30 s, one at a time.

## What it costs

The same lists come within seconds, and not over four minutes. So a newcomer's downlink is full for that time, and it holds up to four lists in place of one.
A later state on which two witnesses lie is corrected after five minutes, where it took from 30 s to five.

## What is left

A room that is not open still awaits a dead witness for two minutes, and every room awaits one that answers the roll call and stalls. To give either up sooner would let a false state lose its flag sooner.

Among stalling peers, honest servers do differ, since each has gone without other keyless changes. In such a storm 23 states were corrected, and each correction has every witness heard again.
Those lists now come three at a time, where all ten came at once. A peer whose digest differs is asked about 32 states in a request, where it was asked about each of a hundred by itself.
