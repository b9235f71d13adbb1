# One budget of memory, and few threads

## The problem

Each quota bounds one thing, and nothing bounded their sum. Full quotas of pending events take 190 MiB a room and 550 MiB in all (W184).
Their weights are estimates, and joins that are staged behind a withheld parent take several times theirs (W125).
And at one death only 345 of 935 MiB were live: the rest had been freed, and was kept by two dozen threads' heaps.

## The options

| | |
|---|---|
| Derive each quota from the size of the machine. | It keeps the wrong weights, and cannot see what the allocator keeps. |
| Count live bytes in the allocator. | An atomic operation for each allocation, and it would have missed two thirds of that death. |
| **Measure the process, and shrink the quotas as it fills.** | Chosen. It sees whatever the kernel would kill for. |

## The choice

The budget is `limits.memory_mib`, or the lowest limit of the process's cgroup and those above it, or the machine's memory. Twice a second the process reads its anonymous memory.
From half of the budget to three quarters, what one server may have pending in a room shrinks from 20,000 units to 128, and what one room may have from 150,000 to 4,096.
So the heaviest holder is refused first, and a light one never.

- A plain server's refused events are [spooled](the-spool.md). A Wade peer is told to wait.
- What would free memory is never refused. Events that lack nothing have their overdraft, and a member's fetched events are shelved sooner.

It slows only what waits in rooms. Resolutions, caches and clients count towards the budget, but have only their own fixed bounds.
Nor does it take back what has been acknowledged, so joins are [charged in advance](bugs/joins-that-waited-for-a-crowd-were-charged-too-little.md) for what they take when their parent comes.

We meant to read the limit with `sysinfo`. It gives no cgroup's limit without `/proc/meminfo`, which our own systemd unit hides with `ProcSubset=pid`.

## Threads

| single runs, on two cores of a busy machine | peak memory | CPU for each event |
|---|---|---|
| 0def56d0, 9,000 events missed | 492 MiB | 1,479 µs |
| the same, with mimalloc's `page_full_retain=0` and `page_max_reclaim=4` | 464 MiB | 1,527 µs |
| `falls-behind` with the spool, and 24 blocking threads | 202 MiB | 529 µs |
| the same with 6 | 148 MiB | 540 µs |

The allocator's options were not worth keeping. A thread costs 3 MiB, and a server that is behind starts all that it may.
With six, a few long reads would leave none for a room's writer. So there are four for each core, which reads may fill, and four more: 12 on a small server, and at most 24.
With PostgreSQL they wait for the network, and stay at 24.
