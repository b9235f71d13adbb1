# The baseline

Commit `1c9a27bb8aeee32d43ded09fad3141438e72c123`, tagged `baseline`, is the first that we saw do the
main job from start to finish. It speaks plain Matrix only. Later versions are measured against it.
(A working copy some ten commits earlier passed the referee too, but was never committed as it stood.)

## The referee's figures

The full room (2,400 servers, 180,000 members, 400,000 state events) at 300 messages a second, on
loopback, with Wade on 2 cores. Each row is one run, with its own seed, on its own virtual machine;
those machines' processors differ by up to a factor of two. Every run passed: the exact state, every
message seen once and in order, and our user's message at every live server.

| room version | options | speak, s | full state, s | lag p50 / p99, s | peak MB | CPU, s | disk, MB |
|---|---|---|---|---|---|---|---|
| 10 | | 0.08 | 76 | 0.28 / 1.08 | 471 | 122 | 452 |
| 11 | | 0.08 | 52 | 0.09 / 0.48 | 402 | 84 | 441 |
| 12 | | 0.05 | 45 | 0.06 / 0.47 | 375 | 71 | 404 |
| 10 | state withheld for 5 s | 0.16 | 61 | 0.13 / 0.65 | 435 | 95 | 445 |
| 11 | the same | 0.09 | 61 | 0.13 / 0.68 | 433 | 98 | 445 |
| 12 | the same | 0.09 | 62 | 0.10 / 0.68 | 401 | 99 | 411 |
| 11 | a banned user speaks | 0.12 | 73 | 0.22 / 0.99 | 458 | 115 | 450 |
| 11 | 30% of servers silent | 0.39 | 51 | 0.08 / 0.49 | 387 | 82 | 441 |
| 11 | 30 servers unlisted | 0.08 | 72 | 0.19 / 0.95 | 449 | 115 | 450 |
| 11 | the resident sends all members | 48.5 | 53 | 30 / 54 | 1,062 | 94 | 459 |

On a machine that was running four times as many busy threads as it had cores, version 12 took 0.13 s
and 80 s, with a lag of 2.8 s at p99 and 675 MB.

Synapse 1.163 on PostgreSQL, also on 2 cores, in the same room in version 11:

| messages a second | speak, s | full state, s | messages shown | peak MB |
|---|---|---|---|---|
| none | 0.84 to 0.95 | 749 to 776 | | 2,090 |
| 2 | 1,206 | 1,206 | 15 of 2,413 | 3,583 |
| 300 | 2.5 | not within 25 minutes | 6 of 449,986 | 2,682 |

The first two rows are the referee's authors'. The last is ours, from a machine so overloaded by other
work that only its order of magnitude means anything.

## What these figures leave out

The referee's "speak" stops when the user has an event ID and has heard a message. It has no network
delay, its live messages all descend from the join, and it does not wait for a third server to show
ours; reaching all 2,400 took about 2 s. The design's time to speak includes all three, and the lab
measures that: see [009](009-the-baseline-in-the-lab.md).

Of about 80 core-seconds, the signatures of the state are 19 and are the floor. The rest is ours to cut.

## Since then

`de7b18c`, which adds witnesses, digests and repair, passed the first nine of those runs again, six at a time on
one machine: it spoke after 0.05 to 0.08 s and had full state after 64 to 76 s, with a lag of 0.34 to 0.43 s at
p99, 307 to 321 MB and 92 to 110 core-seconds. The machines differ, so this is no comparison with the table above.
