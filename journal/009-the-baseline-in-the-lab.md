# The baseline in the lab: the promise of three seconds is broken

The figures of [008](008-the-baseline.md) are for a narrow graph on loopback. The lab adds what the job
really has: a small server behind 80 ms and 100 Mbit/s, residents that are Wade too, and a graph as wide as
300 messages a second from 2,400 servers make it. Everything here is the commit tagged `baseline`
(`1c9a27b`), on machines of 8 cores that the lab kept about 80% busy, so times are upper bounds. The lab
then issued P-384 certificates, which are costly ([090](090-upsets-that-the-checker-measures.md)), so time the baseline again before comparing.

## `lone-join`

| seed | 201 | 202 | 203 |
|---|---|---|---|
| the join returned | 2.35 s | 1.93 s | 6.51 s |
| **time to speak** | 114 s | 15.5 s | 19.7 s |
| **full state** | 500 s | 261 s | 417 s |
| longest stall of the newcomer's timeline | 133 s | 70 s | 110 s |
| requests for `/state_ids` | 124 or more | 81 | 96 or more |
| sent by the resident | 4,031 MB | 2,142 MB | 2,872 MB |
| peak memory | 871 MiB | 563 MiB | 774 MiB |
| CPU for each delivery | 3.49 ms | 3.41 ms | 3.47 ms |

All three broke `join` and kept the other four promises.

## `storm`

Fifty newcomers, on 14 machines, seed 301. All fifty joins returned: the median in 3.4 s, the slowest in
32.7 s, and 30 of them in more than 3 s. **None had full state after ten minutes.** Both residents and ten
of the newcomers were killed for outgrowing their 1 GiB, the residents after sending 5.8 and 3.6 GB.

Time to speak was 16.9 s at the median and 451 s at worst, and a delivery cost 5.8 ms. Only `partial` was kept:

- **`saved`.** The killed residents were not started again, so their last events were nowhere to be found,
  and ten million deliveries were still outstanding when the lab's patience ran out.
- **`converge`.** The founders' states were not those of the events that they held. They were minutes behind
  and still taking events in while they were asked, but the server had faults too ([116](116-a-filled-gap-leaves-no-trace.md)).
- **`order`.** 72 times a founder showed an event after its sender's next. That can happen only across a gap
  that was closed by being told the state, and a room guards against it by remembering each sender's latest
  event. It remembered 16,384 senders and then forgot them all, which we take to be the cause. It now forgets
  none ([115](115-order-across-a-gap.md)).

Judging the history, of 4 GB, took 326 s and 16 GiB or more.

Two other runs gave no figures. In the first the lab's own relays ran out of files
([057](057-relays-under-a-backlog.md)). In the second, on seed 302, **no join succeeded** in 150 s, and we
stopped it: the room's state had an event from a dead server whose key neither resident had ever held. A
joiner now asks the moderators' servers too.

## `peak-300` and `peak-1000`

**Neither has reached a verdict.** `peak-300` needs about 43 cores at 3.6 ms a delivery, and 65 GiB
([058](058-the-first-runs.md)). With 150 servers at half the rate on 8 cores, for a minute and on a later build,
the machine was 95% busy, a delivery cost 2.4 ms, a third of that in the kernel, and the profile was flat.
It broke `join` only. At `5c9d73b`, with all 32 cores to itself, `peak-300` had taken 70 GiB of memory and 59 GB of
disk when we stopped it after nine minutes of load, and none of its ten newcomers had full state.

`peak-1000` ran on 14 machines of 8 cores, on seed 9501, under the lab of `24a2a79`. That is a quarter of the 460 cores that it was
thought to need, so it shows how the baseline fails when it cannot keep up. We stopped it after 228 of its 300 seconds, when the
first disk was nearly full. The figures are from what had been recorded by then.

| | |
|---|---|
| deliveries that a sync had shown | 2.3 million of 25 million |
| send | 12 s median, 80 s at p99 |
| joins that had returned | 3 of 10, after 32, 42 and 54 s. None had full state |
| CPU for each delivery shown | 6.1 ms |
| a server's memory | 247 MiB median, 482 at worst |
| a server's disk | 340 MB |

## Where the speed work starts

1. **The ragged edge.** We expected a dozen edges for a join and found a hundred, each answered with 19 MB
   that fills the link which the live events need. Wade peers have since learned to answer with a difference
   ([083](083-digests-are-announced-with-the-keys.md)), but the room's other servers are plain.
2. **The review races the room.** On a later build it judged about 470 events a second while 300 more
   arrived, so a resync that starts late hardly ends. [091](091-what-a-merge-really-cost.md) has since taken that to about 4,000.
3. **The resident's memory**, which grows with the joiners that it serves at once.
4. **CPU for each delivery**, which is 75 times the cost of the signature check.
