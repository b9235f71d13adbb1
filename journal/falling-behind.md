# A server that is behind must get cheaper for each event

## The problem

A server falls behind when it joins, when a partition heals, or when its room is too busy. If each event then costs it more
than a live one, it never recovers. The scenarios `raid`, `deep-fork` and `overload` each show one of these.

## The choice

There is no one mechanism. We profile a server that is behind, and remove whatever grows with its lag.

### A newcomer in a raid

In a raid cut down to 30 s, at the full rate and with one newcomer, the newcomer showed messages up to 12 s late. It had
full state only when the raid was over. Four costs grew with its lag, and fed each other:

| | share of its CPU | now |
|---|---|---|
| Its [merges](merging-deep-forks.md) began from nothing each time. | 30% | They cost what is new. |
| A pending event was looked at again for each of its ten parents. | 15% | It is woken by the last. |
| Every comparison of heads pulled up to 2,000 events that were already pending. | 5% | We pull only if something has failed to arrive. |
| A hundred states at the join's boundary were put together in turn, each waiting for a slow writer. | none, but 14 s | 32 share each turn. |

| on five cores of a loaded machine | full state | visible everywhere, p99 | the newcomer's CPU |
|---|---|---|---|
| before, two runs | 31 and 37 s | 25 s in the first | 26 and 27 s |
| after, one run | 5.7 s | 1.5 s | 12 s |

The four were changed together, so the shares are from a profile and not from separate runs. On quiet machines the newcomers
had kept up even before. The spiral needs a server that is short of CPU for a few seconds, as a real one often is.
