# A server sends no faster than its link has been seen to carry

## The problem

In `home-lines` two residents on 18 Mbit/s bring 1.1 messages a second to 2,400 plain peers. That is 1.5 MB/s each, of 2.25, before any overhead.
Pushes were paced by cores, at up to 13 MB/s, so the uplink's queue grew to 3 and then 10 s. Requests to delegates timed out in it, the origins pushed everything again, and each resident
connected to every peer. A join took 11 to 36 s, and a resident was killed for its memory.

A trial that was told the rate joined in 1.1 s. Nobody will set a rate, so it has to be measured.

## What to measure

| | |
|---|---|
| The kernel's figures for each socket (not built) | They are those of the way to the nearest proxy, and no socket knows what the other thousand send. |
| How late transactions are answered (not built) | A peer answers once it has the sender's key. If a newcomer on a slow line has to give that to 2,400 peers, their answers come ever later, in order, at a steady rate. That is just how a queue of our own looks. |
| **Probes that cost the peer nothing** | While much is sent, four peers are asked for `/version`, on connections that are kept for it. A round ends with the second answer, so neither one near peer nor two slow ones decide it. |

A link is first in, first out. So an answer proves that all that was sent before the probe has left. The bytes between two rounds, over the time between them and the later one's delay,
are a rate that the link has certainly carried, whatever else made the probe late. The first such figure in `home-lines` was 2.26 MB/s, for a link of 2.25.

- Until a round is 80 ms late there is no pace at all, so a fast link is never held back.
- After a late round the pace is nine tenths of the most that was carried in the last ten seconds. So a delay of another cause takes a tenth at most from what we have been doing.
- If the delay goes on growing, the queue is ours. Pushes then pause until it should have drained, and the pace follows what was carried since the last round.
- While rounds are prompt and something waits, the pace exceeds what was carried by 2%, and by up to 100% as that goes well.
- A server on one core runs its own tasks up to 150 ms late. The prober watches its own timer, and takes that off.

## What each step gained

`home-lines`, seed 1, one run each, on eight cores of a machine with a load of 50 to 150. "Heard" is the lab's figure, for one peer drawn at random. The next column is the last of all 2,398, from the join's beginning.

| seconds | joins | heard | by all | full state | copies of an event | a resident's private MiB |
|---|---|---|---|---|---|---|
| before | 11.3 | 13.3 | | 202 | | 439, and killed |
| 1. probes and a pace; delegates say what is under way | 11.6 | 24.5 | | 97 | | 408 |
| 2. a pause drains the queue; callers' handshakes are paced; newcomers first | 3.4 | 8.8 | | 135 | | 355 |
| 3. the pace is tied to what was carried; a delegate's timeout follows its answers | 1.5 | 5.3 | 20.2 | 164 | 1.23 | 279 |
| 4. a load does not age while the link is full | 1.7 | 3.5 | 11.6 | 123 | 1.001 | 222 |
| 5. a newcomer's events overtake a backlog (`881a0080`) | 1.9 | 2.9 | 5.9 | 148 | 1.002 | 237 |
| 6. whole states get all that is left, and do not switch between two rates | 1.3 | 5.0 | 6.3 | 77 | 1.06 | 258 |
| 7. the same, of nine tenths of the link | 2.0 | 2.9 | 11.8 | 106 | 1.08 | 246 |

The steps were not measured apart from each other. In the last three, nine peers in ten had heard after 4.6 to 5.9 s. The first screen took 8 to 15 s from step 3 on, before it came with the join.

`storm-small`, on 25 Mbit/s, is as it was. With seed 2 the worst newcomer was heard after 1.34 s for 1.49, and had full state after 18.0 s for 18.3.

## What failed

- **A right rate is not enough** (1). It measured the link to within 1%, and the queue stayed at 4 to 5 s: a tenth to spare drains that in a minute, and within ten seconds the long round trip counted as the way's own.
  It also compared only rounds between which it had been busy all the time. Pushes come in bursts, so it learned nothing for nine seconds.
- **Doubling the step while rounds are prompt** (2) reached 17 MB/s on that link within a second. Rounds stay prompt while the pause after a cut lasts, whatever the pace is.
- **The rate between two neighbouring rounds** was up to 40% too high, since a round that is late by chance shortens the time. Long bodies gave 6 MB/s, since TCP holds them back and a probe passes them. Only their first 128 KiB count now.
- **Waiting for two late rounds** before any cut. Rounds follow each other, so with a sender that is twenty times too fast each is twenty times as long as the last.
- **More time for a load only when one of its own peers has its turn** (3). By our reading, a load for a few peers at the end of the queue then ran out with none served. Its origin took the delegate for cut off, and pushed to all 2,400 itself.
- **Letting a join overtake only what follows its parents** (4). A template cites the resident's own latest message, so the whole backlog went first: ten events for each peer.
- **Two rates for whole states** (4 and 5): four fifths of the link, and one fifth while a push waited. Short bursts of pushes set off the low one, and in `storm-small` the last full state came after 18.3, 21.2 and 19.4 s, against 17.1, 18.3 and 16.6 before.
  With all that is left (6) it took 17.2 s for the 18.3. But pushes and states then each keep what they have, so on the home line states took two fifths, and messages waited a minute. Step 7 lies between the two.

## A delay that was not the link's

What was carried is only what we had to send. So two late rounds cut a server that was sending little to that little, just when a clump of joins made its peers slow.
In a storm on links of 12.5 MB/s, three founders of twenty were cut to 0.5 MB/s or less. In `storm-small` on a busy machine one stayed at a quarter of its link for the rest of the run.

- A delay counts as ours only if we were sending about the most that the link has carried, or if it goes on growing.
- A prompt round proves that the queue is gone. It ends the pause, which could last 10 s, and lifts the pace to what it has shown.
- After a cut that no pace had led up to, the pace grows by half at once, and then doubles.
- Whole states leave a tenth of the link free only while pushes wait.

| | before | after |
|---|---|---|
| In the model, the first 2 s of a burst of 13 MB/s after a hiccup of 0.5 s | 0.9 MB/s | 8.1 MB/s |
| the same after one of 2 s | nothing | 13 MB/s |
| `mute-senders`, seed 99201: full state, which was 26 s without pacing | 27.7 s, and 30.1 s on another day | 26.0 s |
| `home-lines`, seed 1: the join returns; heard; full state | 1.5; 3.6; 78 s | 1.6; 3.2; 91 s |
| a resident's message, from the first peer to the last, at worst | 81 s | 54 s |

Those are single runs on a busy machine, and the four changes were not measured apart. **Doubling the growth** from its first step, in place of half as much again, let a slow link's queue reach 0.5 s in the model.

## A delay must be explained by our bytes

Those rules still [cut the pace to its floor among slow peers](bugs/slow-peers-passed-for-a-slow-link.md), and it grew only after rounds under 30 ms late. They are replaced by one.

A round's answer proves that all before it has left. So the next round can have queued only behind the bytes in between, and those need no longer than they take at the most that the link has carried.
Whatever delay is beyond that is *noise*, and twice the noise is not held against the link.

- A late round cuts the pace and pauses, as before. The pause makes the round after next an experiment: little was sent, so any delay that is left is noise. If that covers the delay which caused the cut, the cut is undone.
- The next answer ends any pause, late or not. The pace is never halved, and never goes below nine tenths of what was carried. If it was not in use, that is the most since it last was, as BBR treats samples that the application has limited.
- Noise falls by an eighth with each quicker round, and lapses after 10 s, since a standing queue would otherwise hide behind it.
- Pushes may run ahead by as much as our own tasks have just been late. With 20 ms, a server that woke 100 ms late used a sixth of its pace, which so could not grow.

| on virtual time, with the real prober | before | after |
|---|---|---|
| A burst of 10 MB/s on a fast link, after 6 s in which all peers were 200 ms late | 0.37 MB/s | 10 MB/s |
| The queue of a home line, when two of the four probed peers take 9 s | 38 s | 0.11 s |
| 256 callers at the lowest pace | 2.0 s | 1.0 s |

`home-lines` at full size, on two quiet machines for each run, with seeds 112011 to 112015:

| seconds | heard | full state |
|---|---|---|
| before | 8.5, 9.2, 3.3, 4.2, 3.3 | 103, 76, 58, 83, 97 |
| after | 3.7, 4.1, 3.1, 3.7, 4.2 | 74, 81, 107, 137, 156 |

In a smaller form the resident sent 2.1 MB/s either way, so the link is only divided otherwise. The last two runs are at the fifth that whole states were sure of, which is 140 s for their 62 MB. So they are now sure of three tenths.

| what failed, in the models | |
|---|---|
| Forgetting a cut at the first round that was within the noise | The experiment had not happened yet. The burst got 4.7 MB/s among unevenly slow peers. |
| Growing ever faster while rounds were within the noise | A home line among slow peers had a queue of 1.9 s. It is 0.57 s now that only a prompt round, or more carried than before, speeds the growth. |
| The kernel's round-trip time, which no processor delays (not built) | It ends at the nearest proxy, as the lab's links are. |

## What stands in the way

- The residents' messages alone fill two thirds of their links, and the resync takes a fifth. So while the resync lasts a message needs 10 s to reach half of the peers, and 45 s and more to reach the last. Loads then run out, which makes the 8% of copies. Ten parents are 470 of an event's 1,100 bytes. Citing three was not tried, since it widens the graph.
- Delegates get equal shares whatever their links, and the resident that serves the state gets no less.
- A peer that is pushed a join ahead of a backlog lacks some of its ancestors. Synapse has asked for those when another server built on them. The lab's stand-ins never ask, so that cost is not in these figures.
- While all probed peers are slow, a slow link's queue may be twice as long as their delay. Traffic that we do not count, such as another program's, passes for noise.
- In a model, a link that suddenly falls to a third takes up to 40 s to get its queue short again.
- A witness that falsely says that it is at work holds a share for 49 s, where any other delegate does for 12. It could as well say that it had delivered, which takes longer still to find out.
