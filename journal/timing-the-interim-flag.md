# The lab times the interim flag

## The problem

A full-size storm reported full state after 36 s at the median. Its logs showed that 39 of the 50 newcomers then kept the interim flag for two more minutes.
The lab read no such flag, so a flag that never ended would have passed for a kept promise.

## The choice

Each sync's flag is in the history. A join's figure is the flag's last fall, and beside it stands how often the flag rose.

| question | answer | why not otherwise |
|---|---|---|
| Which fall counts for a scenario's aim? | The last. | The first would hide a flag that comes and goes while a newcomer is overloaded. |
| What is held to the ten minutes? | The time under a flag, in all. | `chaos` and `night-away` last longer than that, and a partition in their twelfth minute rightly raises the flag. In a shorter run the last fall gives the same verdict. |
| Does the load go on while a flag stands? | Only until the scenario's aim has passed. The lab then waits in a quiet room. | The aim is for a room under load. Ten more minutes of a storm's history would cost gigabytes to show what is known already. |
| What excuses a flag that stays? | A moderator's server that is gone for good, with no notary that has its key. | A client is not told the reason, so the plan decides. Such a run cannot tell that flag from another, and does not wait for it. |

In a summary a flag that still stands counts until the end of the run. To leave it out would make the worst run look the best.

`hand-to-hand` also repeated a join that got 404, which no client does. That now breaks `join`.
