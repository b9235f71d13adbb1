# A sync asks one index what has changed

## The problem

A sync read all of its user's memberships, and visited each room to see whether its mark had moved. An empty sync cost 0.22 ms in one room, 2.5 ms in 500 and
11 ms in 2,000. Syncs also shared their readers with logins and merges. So one message a second, in a room of 5,000 local users, filled two cores, and an
unrelated direct message took 380 ms in place of 3. Sliding sync, pushers, device lists and search were all about to ask the same question: what is new since this position?

## Options

Only the last was built.

1. **A queue for each user,** to which every commit appends. An event then costs time in proportion to the room's local members, in the room's writer.
2. **A table of changes.** It outlasts a restart, but every commit writes more, and every empty sync is a query, on PostgreSQL across the network.
3. **A cache of changes for each kind of data,** as Synapse has. Each feature must then remember to update its own, and to wake the right users.
4. **One index in memory,** of when each room, user and device last changed, and in what. The commit itself fills it from what the batch says that it touches.

## The choice

The index (`19be0cc`). It only says where to look, and [the token alone decides the answer](one-writer-and-sync.md). Asked about a time that it does not cover, after a restart or
beyond its 65,536 entries, it says that everything may have changed. So it can cost time, and cannot lose an event. Typing and presence are only in memory, and have a part of the token to themselves.

Two things keep a crowd from hurting others.
- A user's subscription to their rooms outlives each sync. A change wakes it once, from a task of its own, and not again until the next sync has begun.
- A woken sync queues under the least-followed room that has news for it, and one room's queue never gets all the readers or all the cores. So a direct message overtakes
  the crowd, even when it is for one of them.

`wade-lab-sync` on a quiet machine, with the server on two cores, in three runs at `d04dcfb`:

| | before | now | goal |
|---|---|---|---|
| CPU of an empty sync in 500 rooms, over that in one | 11 times | 1.00 to 1.02 | 1.5 |
| a direct message's latency, p95, while 2,000 users follow another room | 28 times idle | 1.20 to 1.34 | 3 |

An empty sync takes 200 to 240 µs, and a first sync of 500 rooms 74 to 92 ms.

## What failed

The third goal is that 10,000 clients follow the full-size room at its peak within a second. The [scenario `crowd`](../docs/scenarios.md#crowd) measures it, here on one quiet
machine whose 8 cores the server shared with the clients and the stand-ins.

| | runs | send to sync, median | p99 | CPU for each sync |
|---|---|---|---|---|
| at first | 1 | 8.0 s | 17.5 s | 5.1 ms |
| with a cheaper search for users' names | 2 | 4.6, 5.3 s | 23, 26 s | 5.9, 6.5 ms |
| with unread events kept as runs, in a cache twice the size | 1 | **0.77 s** | **1.19 s** | 0.39 ms |
| the same with 3,000 clients | 1 | 0.44 s | 0.75 s | 0.69 ms |

A profile with 3,000 clients was flat. Its largest part was the search of each message for each user's name, so we made that cheaper, and gained nothing. We then
suspected a lock. A profile of the full run showed messages being parsed for [unread counts](unread-counts.md) again and again. Clients who read nothing pile up unread
events, at two bytes each. Ten thousand of those sets outgrew their cache, and a user who had been dropped from it had 10,000 events evaluated at the next sync. The smaller run
never filled the cache.

## Whether it still stands

Yes. The third goal is still missed by a fifth, with the server using five cores and 1.5 GiB. A client that has missed more than twenty events gets a limited
timeline, which is what keeps the cost of a sync from growing with the delay. Each client's answer is still put together and written for it alone, and sharing that is the next thing to try.
