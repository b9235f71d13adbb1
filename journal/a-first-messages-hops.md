# The steps of a join have a thread of their own

## The problem

In a storm, being heard took as long again as the join. We guessed that the delegates were the queue. They are not.

## Method

Each hop logs the event's ID: `consigning`, `carrying`, and at the level `trace` each transaction with a newcomer's events. With `wade_http::served` the logs also have each call for a newcomer's key.
Those lines cost CPU themselves, about 1,700 of them in a newcomer's first second.

All runs are `storm` or `storm-named` on seed 107001, which brings clumps of 10, 10, 20 and 10 at 0, 15, 41 and 45 s. **Each build ran once,** on twenty machines whose hosts took 0 to 34% of their time, and each later build also has others' changes.
A resident shares its machine with three newcomers of one clump and with the lab, and got 0.6 to 1.4 of its two cores while they came.

One machine cannot show this queue. With twenty founders and only four newcomers on five cores, every server waited for a core 95% of the time, so no small scenario was kept.

## The hops

Seconds since the join was due. Each figure is the median over the fifty, and in brackets the 90th percentile.

| | `4b07e467` | lines and lanes | lanes and the prompt thread |
|---|---|---|---|
| The join is sent | 0.32 (0.53) | 0.34 (0.66) | 0.37 (0.80) |
| It leaves the resident | 0.65 (1.30) | 0.78 (1.56) | 0.78 (1.70) |
| The delegates have it | 0.78 (1.69) | 0.88 (2.22) | 0.89 (1.82) |
| Half of the peers have the key | 1.52 (2.47) | 1.79 (3.04) | 1.60 (2.37) |
| The message leaves the newcomer | 1.25 (2.34) | 1.19 (1.73) | 1.20 (1.57) |
| The delegates have it | 1.64 (2.66) | 2.06 (2.82) | 1.65 (2.28) |
| Half of the peers have it | 2.15 (2.88) | 2.35 (3.61) | 1.99 (2.73) |
| Nine in ten have | 2.75 (3.70) | 3.13 (4.73) | 2.43 (3.26) |
| The drawn peer: median, last | 2.03, 7.56 | 2.24, 4.34 | 2.03, 3.80 |
| Heard after over 3 s | 5 | 9 | 3 |

In the third run one resident got only 0.7 cores, and its reads and the loops of its writer and its delivery were not yet prompt.

Without a queue the join is sent at 0.27 s, leaves the resident at 0.5, and is with the delegates at 0.56. The rush for the key runs from 0.9 to 1.4 s, and half of the peers have heard at 1.3 s.

What the first run showed, largest first:

- **The residents.** In the clump of twenty their async threads were always ready to run and got a third of the time, so each step waited 50 to 150 ms. Their profile is flat: half a core for live traffic,
  0.3 for their shares as delegates, and 0.5 for what newcomers fetch. Chunks of the state were hardly among that, so holding resyncs back would gain nothing.
- **The newcomers,** in the same way. One in five met the rush before its join had returned, and then took 0.8 s or more to hand its message over.
- **Shared lanes,** which cost their peers up to a second ([the bug](bugs/two-residents-took-the-same-lanes.md)).
- **Not the delegates.** A share waited 0.05 s for its turn at the median. A cold connection costs its two round trips and no more, so warming all lanes would gain 0.16 s at most, for 25,000 handshakes. It was not built.

## Options

| | |
|---|---|
| Callers and a newcomer's pushes give way, each in a line of its own, and tasks woken by other threads are taken sooner (`aac89ed4`) | No gain. The residents' steps were as late, and their own shares went out at half the rate. Taken out. |
| A resident's first stranger goes the usual way even when the other resident has one, to spare 550 handshakes | The second of the two then waited for the first's key, and was heard 0.6 to 1.4 s later. Never committed. |
| The overflow lasts a second for each site that has joined, so that a clump which follows a large one is all overflow | Not built. An attacker would need as many sites, but more first messages would go by members that can blank them. |
| **The steps run on a thread of their own** | Built. |

The *prompt thread* runs `make_join`, `send_join`, the primer, a user's join, delegations at both ends, and the loops of delivery and of the rooms' writers. Whatever those spawn follows them, but for the pushes.
It only runs tasks, and sockets and timers stay where they were. So nothing moves between runtimes, which is what had spoken against [a second one](being-heard.md#giving-way).
A stranger can keep that thread busy with `make_join`. Its tasks then wait their turns, as they did before.

## With discovery

`storm-named` was three times as late because of the lab. All its servers were hosts of one domain, and so [one site](the-storm.md#who-carries-the-overflow): there was one reserve and no overflow, and four servers carried all fifty.
Each now has a domain of its own, as each has an address of its own in `storm`. A real clump from one domain, or from under `co.uk`, is still that slow.

With the new names, and the lines that were taken out, half of the peers heard after 3.7 s at the median and 6.4 s at the 90th percentile, against 7.7 and 10.7 s. That is over the 32 newcomers whose logs were whole.

Its limit is not that of `storm`. Three discoveries follow each other: the newcomer's of its resident, the resident's of the newcomer, and each peer's of the newcomer. Each is a look-up and two connections, so the whole is 22 round trips, or 1.8 s.
The lab's newcomer is also its own website, so its rush is 3,400 connections and about 1.7 s of CPU. Every caller's second connection waits behind all first ones.

| not built | would gain, by counting |
|---|---|
| The newcomer names its delegate in `make_join`, and the resident connects there while it asks the website. | 0.24 s |
| A caller that has just asked the website goes before those that have not. | 0.35 s at the median, and nothing for the last |

## A delegate can still blank a message

No origin can prevent that. A redacted copy keeps its signature, Synapse takes an event from any member, and it keeps the first copy. So whoever holds an event before a plain peer does can blank it there.
If we pushed everything ourselves, some member would still have it first, since 1,660 pushes take 0.25 s on open connections and 2 s on new ones, and a peer may be down for a moment. That member needs one push for each victim.
Delegates make the race certain for their share, where it would be likely. With witnesses alone [a storm took 4.0 s at the median](the-storm.md#reserves-at-full-size). Nothing here gives a delegate more than it had.

## What stands in the way

- **A resident's first stranger** goes by the witnesses alone. Here those are three, and two are the residents. If the rest of a clump then starves those, a third of the peers hear seconds late. Only more trust in the reserves would mend that.
- **The rush** takes a newcomer 0.5 s on quiet cores and up to 2 s on shared ones. Locally a caller costs 0.21 ms for its handshake and about 0.15 for the rest, with no large part.
- **A new connection** to a starved resident still takes its first steps on the async threads.
