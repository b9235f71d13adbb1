# A join is done before the room calls for our key

## The problem

Once its resident has taken a join, 2,400 servers call the newcomer for its key. That *rush* fills two cores and half of the link for most of a second, and whatever the join still has to do waits in it.
This is one log of `lone-join` before these changes, in seconds.

| | |
|---|---|
| 0.29 | The offer is here, and the join is sent. |
| 0.51 | The resident has called for our key. Its connection to us has been idle since the offer. |
| 0.62 | Its answer begins. |
| 0.70 | The first callers' handshakes begin. |
| 0.93 | The answer's 83 kB are here, after three more round trips of slow start. |
| 1.08 | The join returns, and the first message is sent. |
| 1.31 | The resident shares that message out. |
| 1.50 to 1.65 | Four callers in ten get our key, though their handshakes had begun by 1.2 s. |

In a full-size storm (seed 99101) the first message took from 0.2 to over 4 s to get from its client to the resident's delegates. So it must leave before the rush, and the rush must end sooner for most.

All figures here are from a machine of 32 cores at a load of 50 to 130, where a server's two cores gave it between one and 1.7. Equal runs differ by a fifth and more.

## The answer

| | |
|---|---|
| Split it over six connections | Not built. Those would have to be open and proven, and it needs a second format. |
| Send it before the proof | Not built. Anybody could read a public room's state and leave no join behind. Nor could it be checked sooner, since its signers' keys come no earlier than the proof. |
| Send its events ahead under a seal, and leave them out of the answer | Not built. The two parts can disagree, and both sides would have to join them. |
| **Send a sealed text ahead, and compress the usual answer against it** | Built. Whatever the text is, the answer is the same bytes, so nothing behind the decoder knows of it. |

That *primer* is fetched beside `send_join`, and is here at about the time of the proof. If anything goes wrong with it, the join is sent again, which costs what the primer would have saved.
A wrong type in its path once had every request for it refused, and that is how the first runs went.

| `lone-join`, seed 1 | the answer is here | the join returns |
|---|---|---|
| without a primer | 0.93 | 1.08, 1.14 |
| with one, six runs | 0.58 to 0.69 | 0.67 to 0.90 |

The first page of the feed is now the last thing to come, after 0.9 to 1.1 s, and its senders' keys are sought in the rush. Having it wait for the connection that the primer has warmed (`d0a35a63`) brought it after 1.02 and 1.14 s, so that was taken out.

## The order of the callers

A handshake has two steps on our side, a round trip apart, and tasks run in the order in which they became ready. So each caller's second step waited behind all first steps, and most callers ended with the last.
A first step is now taken only when no second one is ready. That limits nothing that is under way, so a slow caller holds no place, and [nobody is starved](the-joins-round-trips.md#what-failed) by the server's other tasks.

| when callers had our key, s | a tenth | half | nine tenths |
|---|---|---|---|
| as they came, two runs | 1.13, 1.11 | 1.57, 1.53 | 1.75, 1.65 |
| those that have begun go first, eight runs | 0.90 to 1.03 | 1.10 to 1.47 | 1.31 to 1.76 |

It has a price. The rush now competes for the processor from its start, so a join whose answer came late took 0.1 to 0.9 s to be checked, against 0.05 to 0.15.

## The resync

A newcomer used to wait 2 s before its first chunk, and a resident gave whole states 8 MB/s. Both were guesses.

- The chunks and the witnesses' keys now wait while a crowd calls for our key, for 3 s at most. Only the half second until the first callers come is still a guess.
- The resident's gauge finds the link's rate, up to 16 MB/s.

| `lone-join`, by turns, before and after all of this page | returns | half have our key | full state | its CPU |
|---|---|---|---|---|
| seed 2 | 1.13, 1.06 | 1.64, 1.33 | 18.5, 16.6 | 23.0, 22.1 |
| seed 3 | 1.12, 0.96 | 1.38, 1.05 | 15.0, 12.3 | 20.5, 19.6 |

The faster pace by itself showed nothing on this machine, where the newcomer's processor is the limit: 13.7 s with 8 MB/s and 16.0 without a bound, in one pair whose CPU differed by as much. Nor did asking the witnesses for keys during the rush (15.8 s against 16.3).

In `storm-small` the first newcomers' chunks now share the resident's uplink with the last ones' joins.

| seed 2 | heard, median | heard, worst | full state, worst |
|---|---|---|---|
| a pause of 2 s | 1.23 | 1.47 | 20.5 |
| giving way to our own callers | 1.51, 1.28 | 1.79, 1.42 | 18.2, 18.0 |
| and a resident holds chunks for a second after another's join (`60052ad0`) | 1.26, 1.33 | 1.47, 1.50 | 21.6, 18.5 |

The last gained nothing that those runs can show, and was taken out. `mute-senders` had full state after 34.3, 38.0 and 29.8 s, against 27.7, 29.3 and 30.3 before.
In the two slow runs the state was first asked for after 7 and 10 s, apparently because no parent of the join could be verified until then. Nothing here changes which parents a join has.

## In a storm

Seed 99101 ran on twenty machines before and after, but the second build also has cheaper live traffic and other pacing.

| median, last | returns | first screen | heard | heard after over 3 s |
|---|---|---|---|---|
| before | 1.5, 4.1 | 1.8, 6.9 | 2.9, 8.8 | 23 |
| after | 1.1, 2.1 | 1.2, 2.4 | 2.2, 6.1 | 10 |

Eight of those ten were in a clump of twenty, and their messages waited 0.7 to 2.2 s at one resident. A coordinator shares nothing out before its own room has taken it in, and that one's tasks were running 0.6 s late.
To share out sooner it would have to know who may read an event that it has not authorized. That is not built. The other two were starved themselves, and took a second to send.

## Through a plain resident

The first screen took 6 to 10 s there. Its two rounds of backfill were made while our first message went out to 2,400 servers, and each step then takes half a second.
In a room of a hundred servers we now ask for a page of `/backfill` as soon as the answer is here, and work out [where history ends](the-first-screen.md#history-ends-at-the-offer) as a Wade resident would.
That is known after one or two round trips, while the join waits for keys anyway. The screen still needs its senders' member events, which their own servers give once they have our key.

| `among-strangers`, seed 1 | the join returns | the first screen |
|---|---|---|
| before | 1.32 | 7.45 |
| history ends at the template's parents | 1.33 to 1.44 | 5.5, 5.6, 5.8 |
| and the join waits 0.4 s for the screen | 1.74 to 1.84 | 2.7, 3.6, 4.0 |

## What stands in the way

- **Being heard among strangers.** In the 7 s after its join a newcomer used 7.0 s of CPU: 3.7 for connections and requests, 1.3 in the writer, and 0.8 to fetch the events beside the join. No part is over 0.45 s, which is the P-384 chains.
  Even if nothing else ran, two cores would need 1.9 s for the first of those, after a join of 1.3 s. The peer that the lab draws heard after 2.8 to 7.8 s.
- **On home lines** the join returns after 1.05 and 1.37 s, but one peer in ten has our key only after 6.4 to 7 s. By then our own link has room, and the residents' are full.
- **The rush itself** takes about a second of CPU, and 0.55 s of the link.
- **The state's CPU is flat.** Of 22.9 s in one profile the writer had 7.3, of which its commits were 2.9 and the chunks' rows 2.1. Checking chunks took 5.4, and 3.5 went on our own connections and keys.
- **The last 1.3 to 1.6 s** before full state are round trips for the states beside the join, and 0.5 s of re-authorization.
