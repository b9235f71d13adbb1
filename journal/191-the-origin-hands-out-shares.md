# The origin hands out shares of the plain peers

A newcomer's first message cost it 2,400 TLS handshakes, just when all those servers come for its key. And one join
cost its resident 0.2 s of uplink, with ten in a second. Synapse takes events from anybody, so others can push them.

## Who decides

The plan was *implicit* shares: every Wade server ranks the others for each plain peer by a hash, and the first pushes
it whatever the relay brings. It needs no new request, and I dropped it on paper. The origin must know that somebody
else feels responsible, and it cannot: rosters take minutes to fill, a newcomer has none, and the first in rank may be
dead or still partial. Each of those is a hole that nobody answers for. Closing them takes understudies, a durable cursor
on each, and a handover at each change of the roster, and still fails when a peer outlasts its understudies.

So the origin keeps its cursor for each peer, and only asks for help. It names the peers; a carrier tries once, keeps
nothing on disk, and reports. The origin pushes the rest itself, and checks the reports
([193](193-a-carriers-word-is-checked.md)). Rosters may differ freely. The hash stays, as a habit: origins that know the
same carriers choose alike, so connections are warm.

- **Many Wade servers.** One carrier for each peer would have an origin talk to most of 1,000. Peers fall into 64 groups,
  so it talks to 64 at most, and senders are spread over each group's best eight. Projected for 1,400 plain peers and 200
  Wade events a second of 1.5 kB: 7 Mbit/s for a carrier, and 26 for the busiest origin.
- **A newcomer** knows only its resident, which acts as its *agent* and shares the message out as it did the join.
- **Joiners carry after five minutes**, not when they turn full. In a storm they outnumber the founders, and each would
  take over a share with cold connections. It also makes a swarm of new names wait.
- **A backlog, a farewell and a failing peer** stay with the origin.

## Figures

The machine's load was 110 to 240 on 32 cores, and a run in real time measured only that: first messages in a clump of
joins were late by anything from one second to twenty. So the lab and its servers ran under a preloaded library that slowed their clocks 6 to 20
times around the joins. **These are figures of round trips, bandwidth and pacing, with processors that are faster by an
unknown factor.** One run each, with 2,400 servers in the graveyard form, a small state and 10 messages a second.

One join, with three founders, at `d7d6e22` and with carriers switched off. Either way it returned after 0.80 s.

| | direct mesh | carriers |
|---|---|---|
| from the `POST` until a plain peer had the first message, median of 1,677 | 1.89 s | **1.18 s** |
| the same, p99 | 2.77 s | **1.25 s** |
| a founder's message at a plain peer, median | 463 ms | 158 ms |
| sent by the busier resident in the run | 64.5 MB | 47.5 MB |
| its peak memory | 179 MiB | 142 MiB |
| sent by the newcomer | 13.9 MB | 9.6 MB |
| copies that a peer got of each event | 1.000 | 1.000 |

**A clump of ten in a room of that size has no figure.** My one try, with 20 founders, had fallen far behind when the
slow clock ended. First messages then took a minute and four joins failed. I take the cause to be the machine, which
had to play 17,000 key requests, and did not prove it. [192](192-a-strangers-key-holds-up-its-carrier.md) has a clump among fewer peers.

My wrong guess was that the size of a commission did not matter, since peers are busy with the newcomer's key anyway.
Naming 2,400 servers to the agent is 53 kB, on a new connection, from an uplink that is answering key requests, and took
600 ms to arrive (`d534383`). Naming only the exceptions, it took 220 ms, 160 of them for the connection.

With 120 live peers the mesh is as fast as carriers ([192](192-a-strangers-key-holds-up-its-carrier.md)), and a founder's
message takes one hop more by them. They begin above `relay_above` all the same, since that is where a busy origin's uplink begins to matter.
