# The relay against the direct mesh

The same build and traffic, with `relay_above` below or above the room's size; small servers, 80 ms apart; one run each,
of 15 to 20 s. The machine's load average was 100 to 150 and a run got about 4.5 cores, so CPU times are inflated and
tails are upper bounds. Each server also answered two syncing clients.

| | everywhere, median | p99 | CPU a delivery | busiest uplink | sent by the median server |
|---|---|---|---|---|---|
| 40 servers, 37.5 a second, mesh | 144 ms | 799 ms | 1,821 µs | 3.8 Mbit/s | 0.8 MB |
| the same, relay | 320 ms | 513 ms | 1,205 µs | 2.5 Mbit/s | 2.6 MB |
| 20 servers, 300 a second, mesh | 221 ms | 1,200 ms | 692 µs | 10.6 Mbit/s | 3.7 MB |
| the same, relay | 330 ms | 493 ms | 589 µs | 12.1 Mbit/s | 13.9 MB |

The mesh is quicker for the usual message and sends a third of the bytes, but its busiest uplink grows with the room.
The two cross between 20 and 40 servers, and so the relay begins above 32. The relay's busiest uplink at 37.5 a
second was 2.2 to 2.5 Mbit/s with 30, 40, 50 and 60 servers.

With the six busiest of 60 servers killed for 10 s, the median was 429 ms and the p99 1.7 s. With four cold joins among 60,
the slowest spoke after 1.07 s, and the p99 of all messages was 1.3 s.

## A projection, not a measurement

At 300 messages a second of 800 bytes, Zipf over servers. Times are from the model of [140](140-flooding-a-random-graph.md),
which leaves out queues and cold keys. The mesh's uplink is the events alone.

| servers | mesh: busiest uplink | relay: usual uplink, and at twelve neighbours | connections | everywhere, p99 | fetching all keys |
|---|---|---|---|---|---|
| 300 | 90 Mbit/s | 8 and 23 Mbit/s | 12 each way | 0.55 s | 12 s |
| 1,000 | 260 | the same | the same | 0.61 s | 40 s |
| 2,400 | 550 | the same | the same | 0.67 s | 96 s |
| 24,000 | 4,300 | the same | the same | 0.77 s | 16 min |

What does grow is first-hand keys: every server shakes hands with a newcomer in its first second. At 24,000 that,
and not the events, would be the limit.

## A wrong guess

I expected the heads to grow without bound, since events made within one delay all cite the same oldest ones, and a
script seemed to show ten more each second. I had written the cure before I found that the script sorted some children before
their parents. There were 8 to 20 heads, and in a model the rule as it stands keeps them at the number in flight.
