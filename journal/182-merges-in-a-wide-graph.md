# Merges in a wide graph

`cargo bench -p wade-rooms --bench intake` gives a room 30,000 events at the width of the peak, and then has them
all reviewed. By accident its first version changed the state once in six events, thirty times as often as the
scenarios do. That showed what the merge of two states, at 25 µs, had hidden.

| µs of CPU an event, 17,000 members, one change in 5 messages | intake | review |
|---|---|---|
| as it was | 2,523 | 1,134 |
| equal nodes are one node | 772 | 439 |
| and the rest below | 489 | 261 |

- Merges of different parents mostly come to the same entries, and each wrote its own nodes. Equal states then had
  different roots, so the next merge had to walk them to find that out, and wrote more. The ledger now gives a
  recent node's number back for its digest.
- The heads were merged after every event, which was half of all merging. A message only carries on its parents'
  states, so after one that now waits for the end of the turn or the next change of state. A ban still counts
  at once for the event behind it.
- A result is written onto the input that is closest to it, and no longer onto the oldest.
- A state event keeps its entry and auth slots, which every merge had worked out again.
- An event that cites just what the state has is judged without loading any of that, and a review loads its
  events 32 at a time.

I had planned a cache of authorization verdicts. The rules are 4% of the profile, and with 180,000 senders it
would seldom hit.

With one change in 150 messages, intake takes 176 µs and the review 63. In the full-size room they take 236 and 74,
of which the signatures run beside the writer. The load was about 150 on 32 cores, so the rates, 2,600 and 3,500 a
second, say little. Half of the review is now reading the events back.

## What it did not mend

`late-surprise` at a tenth of the size and half the length took its joiners 87 and 113 s of CPU to turn full before
this, and 45 and 68 after. Both runs were starved of cores and broke the promise of 3 s, as did a `deep-fork` with a
tenth of the members. That one had the right state 1.9 s after the fork's last event, but 35 s after the healing. No
speed would bring its stall down to 250 ms, since every new event descends from the 11,000 that must come first.
