# What a waiting client holds

## The problem

The aim was that 18,000 clients in 10,000 rooms fit in 1 GiB on two cores, and see a message within a second at p99, on both databases. They took 2.9 GiB on SQLite and 3.3 on PostgreSQL, which also
could not keep up. The same second is the aim for the 10,000 clients of the scenario `crowd`.

mimalloc is linked statically, so a heap profiler sees nothing. We sampled page faults with their stacks, which names whoever first touches a page.

## What we found

| | how we knew | now |
|---|---|---|
| The handler's future had 50 kB. A future is as large as its largest step, and has space for a value at each level that it is moved through. | 38% of all page faults | 5,168 bytes. The services are behind one `Arc`, and the steps before and after the wait are boxed. |
| The request's head kept one of hyper's buffers while hyper took another. | read | It is dropped before the wait. |
| hyper was given a request's first 64 bytes, and doubled its buffer for the rest. | 16% of the faults that remained | It is given the whole head. **Not measured.** |
| A user's rooms were a tree, whose first node has space for eleven. | 2% of the faults | A sorted slice. |
| Each user had the default push rules compiled for them. | read | Those that do not name the user are shared. |
| On PostgreSQL each open request waits for the lease to lapse, and every renewal woke them all: 36,000 polls a second. | A profile had its time in the layers that a poll passes, and almost none in syncs. | Only a failure or a loss wakes them. |
| Unread counts share parsed messages in a cache of 4 MiB, which is seven seconds of the Riverbend room. A crowd that is further behind pushes out its own messages, so that each user parses them all, and it falls further behind. | 59% of the CPU in an overloaded `crowd` | It grows by 4 KiB for each user, up to 32 MiB. A small server's stays as it was. |

## Figures

One run each, on a machine whose load was 100 to 300. The earlier runs had less priority over that load, so their times are worse than they would be alone. The changes were not measured apart.
PostgreSQL's own memory and CPU are included.

| 18,000 clients, 30 messages a second with typing and receipts, two cores | MiB | send to sync, median | p99 | CPU for each sync |
|---|---|---|---|---|
| SQLite, before | 2,926 | 291 ms | 4.8 s | 0.51 ms |
| after | 1,518 | 24 ms | 0.64 s | 0.39 ms |
| PostgreSQL, before | 3,332 | 7.8 s | 26.6 s | 1.15 ms |
| after | 1,913 | 0.87 s | 4.1 s | 0.71 ms |

The runs marked "after" lack the change to hyper's first read, and the [announcements in groups](many-keys-at-once.md).

`crowd` is meant for eight cores. On four, which the server shared with the clients and the stand-ins, it now kept every promise in 892 MiB, with a median of 6.0 s and a p99 of 21 s. It was not run so before.
With 4,000 clients for 40 s, and two cores for everything, it is overloaded either way:

| | p99 | the server's CPU | promises |
|---|---|---|---|
| before | 144 s | 292 s | `saved` and `converge` broke: a client had been shown nothing for 138 s when the run ended |
| after | 30 s | 52 s | kept |

## What failed

**Both aims are missed,** but for the delay on SQLite. We had guessed that the future was most of the memory. It was a half. On PostgreSQL the server held 690 MiB before any client had connected, for its rooms and its cache of rows,
and each client still added 50 KiB. About 24 of those were hyper's buffers, and 10 were futures.

## Whether it still stands

Yes. What is left to try:

- A long poll could give its connection's buffers back, as an idle connection does. hyper has no way to do that within a request.
- In `crowd`, 29% of the CPU goes to walking each message for each user's unread count. A block of messages that names nobody could be counted as a whole.
- The cache of rows may take 320 MiB on PostgreSQL, whatever else the server needs.
