# Where a lone resync spends its time

`lone-join` at full size had taken 47 to 57 s to reach full state, with 72 to 86 s of the newcomer's CPU. Twenty seconds on
two cores allows 40. I expected one large part to remove. **There is none, and the goal is still not met.**

The newcomer's profile at `d0c32c7`, in seconds of CPU out of 68:

| | |
|---|---|
| the chunks' signatures | 13.3 |
| holding their events: auth rules, packing, looking up IDs | 11.8 |
| unpacking and parsing them | 5.3 |
| commits | 5.4 |
| TLS and connections, mostly for 2,400 keys each way | 6.8 |
| placing 12,600 live events | 4.6 |
| the review | 1.2 |

The rest is the live events' requests, their signatures, and threads waking each other. Across all of it, 5 s are the allocator
waiting for memory that another thread freed. All that comes after the last chunk takes under 2 s.

## What changed

- **Checking takes every core.** One had been left to live traffic, which has threads of its own anyway. From ten seconds
  after the join, the median push to the newcomer took 112 to 209 ms, and to the founders 102 to 321.
- **A batch is unpacked, parsed and verified in one go**, on one thread, where it took three. Signatures fell to 10.9 s.
- **A chunk's events stay out of the writer's caches**, their parents are not searched for on disk, and its members are looked up
  in the turn that holds them. Holding fell to 8.4 s. A parent that is not at hand costs the 32 bytes of its ID, and the
  newcomer's disk is 141 MB.
- **Small things, not measured alone.** A join no longer has the power levels cut down for rules that never read them. A pending
  child does not want its ten parents anew each time one of them moves. We offer the cipher suite with SHA-256 first, since SHA-384 was a
  sixth of what TLS cost a resident.

| | seed | joined | heard | full | CPU | memory |
|---|---|---|---|---|---|---|
| `d0c32c7`, under `perf` | 1 | 1.56 s | | 41 s | 68 s | 263 MiB |
| `1902614`, under `perf`, with under half of its two cores | 1 | 1.25 s | | 78 s | 65 s | 295 MiB |
| `6cfd799` | 22047 | 1.33 s | 2.55 s | 39.7 s | 59.5 s | 286 MiB |
| `6cfd799` | 22048 | 1.13 s | 1.73 s | 42.3 s | 67.5 s | 281 MiB |

These builds had no LTO, and the machine's load was 100 to 150 on 32 cores throughout, so the same code differs by more than
the changes do. Only the profiles' parts are evidence of a gain. From a plain resident on loopback, full state took 44.6 s and 65 s of CPU at a load of 100.

## Whose the sockets are

[151](151-binary-chunks.md) could not say. About 1,350 are incoming: every peer comes for the newcomer's key, and keeps the connection. Memory rises by
about 65 MiB in the two seconds in which they come. Closing them after the key is not done, since any peer that then speaks would open another.

## The lab makes residents shake hands

In the seconds around the join, a third of a resident's CPU went on TLS, mostly on resumed handshakes with peers that it had just pushed to. The stand-ins
share one process, and answer `Connection: close` once half of its budget of connections is in use, which is at about 4,000.
I take that to be the cause, and did not prove it. If so, the lab overstates what residents spend, and the time until a newcomer is heard.
