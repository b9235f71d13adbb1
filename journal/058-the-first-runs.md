# What the first runs showed

Plain Matrix only, seed 1, one run each unless noted, on builds of the first day. The machine had 32
cores and was **74 to 100% busy, largely with other work**, so times are upper bounds. They say where
to look, and are no baseline to compare against.

| run | time to speak | full state | other | verdict |
|---|---|---|---|---|
| `smoke` on 2 cores, three runs | 1.64 to 1.77 s | 2.4 to 2.5 s | 13 s in all | kept |
| `demo` on 2 cores | 9.6 s | 86 s | the join returned in 0.3 s | not judged |
| `lone-join` | 48.6 s | 504 s | 836 MiB; the resident sent 2,135 MB | `join` broken |
| `storm` with a tenth of the room and rate | p99 8.7 s, median 3.3 s | p99 40 s | the busier resident sent 354 MB | `join` broken |
| `storm` at full size, with 4 joiners and a tenth of the rate | 14.7 s at worst | 111 s | a join took 11.3 s to return | `join` broken |
| `peak-300` for a minute at 8 messages a second | 2.2 and 2.9 s | 13 and 24 s | 3.6 ms of CPU a delivery | kept |
| `peak-300` | | | stopped for lack of memory | none |

- **`lone-join`.** The join returned in 1.9 s and the first message had its ID at once, but then the
  newcomer read nothing for 46 s. The resync asked for `/state_ids` 46 times, for the ragged edge of
  the join, and judging again the 150,000 events that had come meanwhile took four minutes more.
- **`peak-300` does not hold its rate on this machine.** After five and a half minutes the median
  server had shown 4,203 of 12,651 events, on about 18 cores in all. The servers had grown to 58 GiB,
  and their data, on a RAM disk, to 44 GiB. At 3.6 ms a delivery the scenario needs 43 cores.
- **`storm`.** Twenty violations among the fifty joins. The earliest were newcomers who read nothing
  for 3 to 6 s during their resync. The whole scenario did not fit this machine's disk.
- **A merge costs too much when state is in flight.** Importing the room's last 3,000 events, 510 of
  them state, went at about 140 events a second. The time goes to loading events while resolving,
  with the walk down the power levels' mainline prominent.
- A stored event takes about 2 kB, and a delivery about 140 bytes of history. The lab's estimates of
  disk and memory come from these runs.

The demo first ran at the full 300 messages a second and waited for the checker: 202 s to full state,
and then 73 s and 5 GiB to judge 62,000 events. It now runs at a tenth of the rate, says so, and reads
its two figures straight off the history.
