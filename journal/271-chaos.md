# The first runs of `chaos`

**No run at full size has reached a verdict yet.** The *dense* form has 70 real servers, 26 joins and every kind of fault, in
three minutes at 16 messages a second. The build changed between runs.

| form | seed | outcome | cause |
|---|---|---|---|
| dense | 9001 | `converge`, `partial`, `join` | stand-ins told a false state ([270](270-stand-ins-resolve-what-is-contested.md)); a join into a healing fork |
| dense | 9002 | `order`, `join` | a postdated ancestor of a join was shown; a disk both old and full; a join into a healing fork |
| dense | 9003, 9001 again, 9103, 9107 | kept | |
| dense | 9004, 9108 | `join` | a newcomer on a link of 2 Mbit/s and 400 ms read nothing for 4.4 and 6.3 s. **Open** |
| dense | 9104, 9106 | `converge`, and `partial` in 9106 | the forger's admin had rejoined (270) |
| dense | 9105 | `join` | a silent witness, 8.6 s; a join into a healing fork, 3.3 s. **Open** |
| dense | 9104 again | kept | |
| dense | 9106 again | `join` | a join just after the fork healed read nothing for 3.02 s. **Open** |
| full | 9100 | stopped after 14 minutes | it collapsed at 200 s, with about 22 cores to be had |
| full | 9101 | stopped after 21 minutes | it kept up on 11 to 17 cores, and collapsed when the fork healed (270) |
| full | 9102 | stopped after 6 minutes | three machines of 8 cores were saturated, and nobody reached full state |

## The collapse

In 9100 the lab had no priority over the servers, and its stand-ins fell 5 s and more behind. Everybody then searched for their
events, each attempt at a new stranger, and memory went from 26 to 64 GB. Over half of the servers' time went into tracing what
others had missed. Searches now share a stranger (228 requests go to 47 servers in the test, and went to 187), and a trace looks each event up once.
That did not save 9101: **a room that is short of CPU and has slow origins does not recover while the load lasts.**
Before its collapse, four joins of 9101 took 3.1 to 5.0 s and one 11.8 s, on a machine at a load of 300. They were never judged.

## Newcomers that read nothing

- **Into a healing fork.** The feed ended after three empty pages, while the resident was still taking in the other side's backlog and
  nobody else knew of the join. It now goes on while few servers have built on the join. With four joins around a heal the longest
  silence was 3.1 s before, and 1.8, 1.6 and 0.6 s after. Seed 9105 shows that this is not always enough.
- **A silent witness.** Once guessing has ended, the timeline waits behind a new edge, and all edges wait for every Wade witness. One
  that falls silent just then stops the timeline until it times out.
- **A slow link.** The resync's chunks seem to fill it. The checker allows no excuse, though the guarantees assume 100 Mbit/s.

[272](272-guessing-for-two-more-rounds.md) and [273](273-a-window-for-chunks.md) take these up.

## What the checker let through

A retry that makes a second event; a join that never succeeds, if an outage touched its first three seconds; and any event that
does not follow its sender's last after a lost disk, even if most peers had that. The third at once found a server that gave up
catching up because its disk was full, and signed on the old state when there was room.

## The goals

From a fault's end until the last event that it held up was shown, in four dense runs on machines of their own: medians of 1.1 to 1.7 s,
and at worst 5.2, 7.2, 11.9 and 19.1 s. So 11 of 288 missed the 10 s, all in the two runs with false states. Other faults were
still under way, and may account for some.

A founder of the full-size room, at 300 messages a second on 8 cores, listened again 0.25 to 0.4 s after it was told to stop. It had caught up,
and so answered for the room, after 1.1, 1.6, 2.0 and over 2.0 s. On a saturated machine its first send took 2.4 to 10.9 s.
