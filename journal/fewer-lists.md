# A plain peer is asked for the fewest lists

## The problem

In `among-strangers` full state took 195 s. From 68 s on, the link carried 77 lists of 19.5 MB, one for each [boundary event](the-join-boundary.md).
Before that `/state` took 27 s to download and 34 s to check, and the two never overlapped.

## Options for the lists

| | lists | exact |
|---|---|---|
| One for each boundary event | 77 | yes |
| One for each set of state events among their ancestors | 5 | No. Resolution depends on the order of merges, and nothing that a peer shows rules that out. |
| One for each set of events whose states are the same expression of merges | about 77 (est.), since each event cites ten of some fifty heads | yes |
| The narrowest cut near the boundary, and work out the rest | 50 | yes |
| **The narrowest cut in as much history as is cheaper than the lists** | **1**, for 83 pages | yes |

I looked for a proof that two such states are equal, and found none. The state before a merge tells nothing certain of the states before its parents, so no list says anything of its neighbours.
What can be had is the arithmetic: a list weighs as much as 20,000 events, and the graph is wide only for as long as the room has been at its peak.

## The choice

While the first state downloads, we walk back from the boundary by `/backfill`, and keep only IDs, parents and whether each event has a state key. An ID is a hash of those, so the pages need no keys and no signatures, and nothing of them is stored.
The walk goes on while the pages since it last narrowed have cost less than the lists that it may yet save. A maximum flow then gives the least cut. A witness lists the states there, and we authorize and resolve forwards, off the writer.

The results are given to the room as that witness's word, and are cross-checked as before. Three things keep them equal to what it would have listed:

- A change of state is an obstacle if we lack it, if it cites an event whose verdict we cannot know, or if the power levels are stripped. The next cut lies after it, and after three cuts each state is asked for.
- The state that we already have at the join's parent must come out again, or nothing is used.
- `a_state_that_follows_from_a_cut_is_the_one_that_a_peer_would_list` compares them with ruma's on random graphs.

The join's parents are fetched one by one, so the walk and its lists are [kept until all have come](bugs/a-late-parent-of-the-join-cost-a-whole-list.md).

## The download

An event can be stored once its auth events are, and [we had taken that to rule out streaming](the-resync.md#a-plain-peer-can-only-give-state-bc538c3). But most events cite only what came with the join, and their sender's last.
So whatever has arrived is indexed as a stretch, and its usual events are stored: those that are whole, have their key at hand and their auth events held. The rest wait for the two passes, as before.
No thread waits on the download, and a stretch that breaks off anywhere is simply read up to there.

Usual events also take the chunks' way past the writer: they are authorized and packed on the thread that parsed them.

Synapse sends `pdu_ids` before `auth_chain_ids`, which we never read, so we hang up after a long first list. The lab's stand-ins sent both answers the other way round, and now follow Synapse.
That halves a list, and makes the streaming harder, since an event's predecessors now come last. They still send each part oldest first, which Synapse does not.

## What each change gained

`among-strangers`, seed 1, one run each, without LTO. The machine's load was 60 to 160 on 32 cores, so trust the bytes and the parts more than the sums.

| | full state, s | its CPU, s | received, MB | from the download's end until all is stored, s | from then until full, s |
|---|---|---|---|---|---|
| before (`ad743d86`) | 195 | 137 | 1,795 | 35 | 128 |
| the cut, and parsed events stored during the download | 57 | 80 | 387 | 17 | 7 |
| and packed off the writer, and hanging up, with the stand-ins in Synapse's order | 54 | 82 | 372 | 15 | 6 |

The fourth column is the streaming's gain, and the last the cut's. In both later runs about 230,000 of 400,000 events were stored during the download, which takes 27 s.
The last row has three changes that were not timed singly, at a higher load, and with [cheaper storing](what-the-state-costs.md) too. So it does not show what packing gains.


## What failed

- **A cap on the scratch's nodes.** The first run found its cut of one event, and then gave up and asked for all 84 lists. The generated room ends in 3,000 wide merges with 900 changes of membership among them, and each merge left its nodes behind.
  The live states now move to a new scratch now and then, and merges go slot by slot. With the list, that took 3 s.
- **Holding the resync back for our first message.** With the first list put off by 3 s, the median peer heard us after 4.5 s, against 3.9 s without. With a state of a twenty-fourth the size and a pause of 5 s it was 4.6 s. So it was left out.

## What is left

- **The time to converse is not met.** It is the processor: 2,400 handshakes each way, beside 300 events a second. The profile is flat, and its largest part, checking the P-384 chains, is 7%.
  Cold pushes are also paced at 750 µs on two cores, so the last peer cannot hear before about 3.4 s.
- **The goal of 35 s is not met.** Both cores are busy from the first byte to the last, so it takes less work for each event and not more overlap. Each is still parsed from JSON three times: twice for an index, and once whole.
  The walk and the storing begin about 4 s after the join, and may delay a first screen that is later than that. It took 6 to 10 s with them and without.
- **A long peak.** The walk ends after 300 pages, which are 100 s of the peak, or 10 s after the first state. A join that comes later needs a wide cut.
  One after 150 s of the peak (seed 2) took 44 lists for 76 states, and had full state after 103 s. The scenario joins after 15 s, so its figure is the better case.
- A witness that is asked to confirm the states in a raid is still asked for each.
