# Long answers are streamed, compressed and taken in turns

`/state` for the generated Riverbend room is 271 MB and `/state_ids` 19 MB. A resident has 1 GiB,
and in a storm 25 joiners. Both are written from the store as the peer reads them, and the server's
peak memory over 52 joins and these four answers was under 200 MiB. On two cores `/state` took 2.5
to 2.8 s and `/state_ids` about 1 s.

That leaves the uplink: 25 times 271 MB at 100 Mbit/s is nine minutes, of the ten that are promised.
Every peer understands gzip, so it is used when asked for. On 67 MB of generated events, one run each:

| | ratio | MB/s |
|---|---|---|
| flate2's default backend, level 1 | 2.9 | 180 |
| the same, level 2 | 3.2 | 60 |
| zlib-rs, level 1 | 2.5 | 230 |
| zlib-rs, level 2 | 3.2 | 155 |

Level 1 of the backend that we already have takes nearly all the gain. It raised `/state` on
loopback to 3.5 and 5.1 s, where nothing is gained; on a small server's link it should bring nine
minutes down to about three.

Sixteen whole states are sent at once, four at most to one server, and the rest wait. They are not
refused, because Synapse abandons a resync after one round of errors. The answer to a partial
`send_join` (446 KB here) never waits behind them, since a user is waiting for it.
