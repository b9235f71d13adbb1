# The storm in three seconds

Seventy servers of two cores need more cores than one machine has, so each run takes twenty machines of 8 cores. [where-the-time-goes.md](where-the-time-goes.md#method) has the method and the limits.

## The questions

Each was written down before its run. Seed 107001, which brings thirty joins within five seconds, is for tracing. The verdict is by 112001, 112002 and 112003, and 112004 among the slow.

1. At `3f5e842b`, where does a storm's time go, which hop makes a first message late, and how much of that is the lab's own lag? `storm`, seed 107001, with the delegates' debug log. Then `storm-among-the-slow` on the same machines, for what the limits are before the window.
