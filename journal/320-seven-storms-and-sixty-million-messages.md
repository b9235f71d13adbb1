# Seven storms, and sixty million messages

## The storms

Full size, on 20 to 22 machines of 8 cores that were joined by tunnels, on top of the lab's 80 ms and 100 Mbit/s. The builds are without
link-time optimization. These are all the runs that had so many machines, and a resident's was 39 to 66% busy.

| seed | build | | time to speak, median and worst | full state, median and worst | the busier resident sent | residents' sends, p99, in the storm and before |
|---|---|---|---|---|---|---|
| 9411 | `044b7fd` | the lab broke `converge` ([284](284-the-first-storms-that-ended.md)) | 1.70, 2.71 s | 31, 62 s | 276 MB | 195, 11 ms |
| 9413 | `7a4a8e4` | all kept | 1.68, 2.72 s | 35, 74 s | 288 MB | 40, 199 ms |
| 9414 | `7a4a8e4` | all kept | 1.64, 2.67 s | 34, 58 s | 284 MB | 51, 29 ms |
| 9416 | `262882c` | **`join` broken** | 1.75, **3.31 s** | 35, 73 s | 253 MB | 100, 13 ms |
| 9417 | `262882c` | all kept | 1.76, 2.73 s | 37, 98 s | 261 MB | 138, 167 ms |
| 9412 | `c042413` | a resident dies; no verdict | | | | |
| 9415 | `7a4a8e4` and the mending below | a resident dies; all kept | 1.65, 2.09 s | 32, 64 s | 367 MB | 109, 18 ms |
| goal | | | 1.5 s | 45 s | 400 MB | twice |

A newcomer's memory until it was full was 315 to 331 MiB at the median, against a goal of 256, and its disk 141 MB. The sends before a storm are a
dozen or so just after a cold start, so their ratio says little. Seed 9413 shared its machines with the stuck audit of 9412.

**One join in 300 missed the 3 s.** On seed 9416 three clumps fell together, thirty joins in 3.1 s. Four of them reached some plain peer late, at
worst after 4.6 s, and one of those was drawn. There and on seed 9411, clumps that came apart reached every peer within 2.9 s. So what is left is
probably what [284](284-the-first-storms-that-ended.md) suspects: more strangers at once than there are carriers to take them side by side.

**Live events can be slow in a storm.** The p99 until a message was visible everywhere was 2.6 to 15.5 s. No promise covers that, and we have not looked into it.

**The audit of 9412 never ended.** It scrolls back on every newcomer, and each page was asked of the dead resident first, for 5 s. A server that
has given no answer is now asked last for five minutes, and the next such audit took 49 s. I first blamed the lines in the log that asked plain peers for
states. Those were the usual checks.

## One join

`lone-join` with release builds, by turns and under the same lab, on 32 cores that were a seventh busy. Between the two builds lie 240 to 311.

| seed | 9701 | 9702 | 9703 | goal |
|---|---|---|---|---|
| time to speak at `a9994e8`, s | 2.03 | 1.77 | 1.63 | |
| **at `262882c`** | 1.70 | 1.50 | 1.65 | 1.0 |
| full state at `a9994e8`, s | 26.4 | 29.8 | 24.3 | |
| **at `262882c`** | 21.0 | 20.3 | 37.4 | 20 |
| memory at `a9994e8`, MiB | 324 | 314 | 308 | |
| **at `262882c`** | 309 | 317 | 321 | 256 |

In the run that took 37.4 s, the machine's processors waited 122 s for their host, and in no other as much as one. The change in time to speak is within the noise.
The older build does better here than in [230](230-where-the-speed-work-stands.md), probably because the lab's stand-ins no longer hang up ([280](280-a-hundred-thousand-connections.md)).

## Sixty million messages

`long-history` took 84 minutes to import on seed 9301, and the resident's database was **17.95 GB**, or 297 bytes for each event.

Then nobody could join. The generator had begun the history 1.6 s for each event before its end, and then let 2.4 s pass between them. That is
unnoticeable in a short room, and dated this one's last events 194 days ahead, where no key is valid. The server was right to refuse, and the generator is mended.

Rather than lose the import, we set that machine's clock forward during the run. **So these figures are from the newcomer's log, and are no verdict.**

| | through 60 million messages | `lone-join`, three seeds, on a like machine and the same lab |
|---|---|---|
| the join returned | within 1.6 s of being tried again | 0.9 to 1.2 s |
| time to speak | not measured | 1.7, 2.0, 2.4 s |
| full state | **97 s** | 21, 20, 23 s |

**History does change the time to full state.** The newcomer was idle, waiting for chunks that came at 2 to 13 a second. We take it that the teller was reading
400,000 state events from among 60 million messages, each from a page of its own that was not in memory. To try: keep state events on a shelf apart from messages, or keep
the last checkpoint across restarts and idle spells.

## A thousand servers

`peak-1000` at `044b7fd`, on 21 such machines, took its 125 messages a second for 250 s. The machines were then 92 to 100% busy, and none of the ten
newcomers had full state, so we stopped it with no verdict. That build's resyncs yielded without end ([281](281-a-resync-that-yields.md)). The projection of
[262](262-three-hundred-a-second.md), 60 cores, was wrong by far: 168 were not enough, tunnels included.

`peak-300` kept all promises from a cold start at `c042413`, on seed 1: the slowest join spoke after 1.27 s, visible everywhere was 1.65 s at p99, and a delivery cost 813 µs.

## The referee and the simulator

At `262882c`, one run each. From a plain resident on loopback, with 2 cores and 300 messages a second, full state took 23.4 s against a goal of 25. A tenth
of the room with 30 servers hidden passed too.

At `7a4a8e4` the simulator ran seeds 700,000,000 to 700,020,000, and **nine failed**, all in `saved`. Four left a stray out, of which three were traced
([310](310-a-witness-that-is-behind.md)). Three left an event unplaced, of which two were traced and are mended ([311](311-an-edge-may-be-the-only-copy.md)).
Nobody has yet looked into 700014261 and 700017749, in which a server lacks an event.
