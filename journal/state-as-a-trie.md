# State is a Merkle trie on disk, and a merge costs what differs

## The problem

At peak nearly every event has several parents, so nearly every event is a merge. ruma's `resolve` on this room's whole
state takes 775 to 895 ms when two keys differ: one event a second, against 300. Every event also needs its own state
kept, for history visibility and for `/state_ids`.

## Options

| | a change | restart | diff of any two | digest |
|---|---|---|---|---|
| Snapshots and chains of deltas, as in Synapse | one row, and now and then a whole snapshot | nothing to load | whole states | no |
| A persistent map in memory, with deltas on disk | a path in memory | load 290,000 entries | by pointer, while both are in memory | extra |
| **A persistent trie whose nodes are rows** | a path: about 6 rows | nothing to load | the difference | built in |

Only the third was built, because the others fail requirements and not just benchmarks. So there is no measurement of
deltas against the trie.

## The choice

The trie (`28e3402`). A state is the number of its root. Nodes never change, so readers need no lock and no
invalidation, and a sync is a diff between two numbers.

The key is laid out as `member | server | user`, with path compression, and each node counts the joined and invited
members below it. So "is this server in the room at that event", the member counts and "all state but the members" are
questions about a prefix, and none grows with the members.

Children are referred to by number and not by digest. A branch is then about 130 bytes where it would be nearly 800, and
a change must load the siblings along its path to hash them; they are nearly always cached.

### Resolving only the difference

The conflicted set is a trie diff. The hard part is the auth difference, which must leave out whatever the
*unconflicted* state reaches, and that is nearly the whole room. Reference counts over the chain would have to be kept
for every state. We search upwards instead: from the event in question along `auth_edges` until we meet an unconflicted
event. For the events that matter (current power levels, join rules) that is the first step. It costs one more table, of
about 3.5 small rows per state event.

### Figures

`cargo bench -p wade-graph`, in memory, 70 power-level changes, medians of three runs on a busy machine:

| version | members | one change | merge of 2 renames | merge of 2 × 1,000 renames |
|---|---|---|---|---|
| 11 | 1,800 | 4.5 µs | 31 µs | 20 ms |
| 11 | 180,000 | 11 µs | 41 µs | 32 ms |
| 12 | 1,800 | 4.7 µs | 64 µs | 61 ms |
| 12 | 180,000 | 11 µs | 59 µs (87 in the worst run) | 68 ms |

### How we know that it is right

Random graphs in all three versions, pushed in random order with restarts, must give the verdicts and states that ruma
gives on whole states. It passed 3,000 seeds. To see that the test can fail we broke the code four ways (no subtraction
of the unconflicted chain, no auth difference, no conflicted subgraph, no mainline order), and the usual 300 seeds
caught each.

## What failed

The plan was to hand the trimmed inputs to ruma's `resolve`. We could not: its replay has ruma's reading of power-level
changes built in ([following Synapse](following-synapse.md)). A change that Synapse accepts would be accepted on receipt and
lost in the next merge. We looked for a way to disguise the content so that ruma reads it as Synapse does, and there is
none that ignores context: within one replay the same event is first the change being authorized and then the levels that
others are authorized by. So the replay loop and the mainline order are ours. The rules, the auth event selection and the
power sort are still ruma's.

### The benchmark hid the real cost (`731d39e`)

The benchmark said 60 µs. Importing the full-size room's recent history took 4.4 ms an event, and a joiner in
`late-surprise` fell a minute behind. I blamed the cold cache. The profiles did not.

- **The mainline** was 45% of that part of the import. A rename conflicts with a membership that may
  be years old, and placing that on the mainline walked back through all 240 power-level changes. The
  benchmark has 70. The mainline is now kept with the power-level event, as a persistent set that shares
  its memory with that of the one before.
- **The replay's checks** were about a third of the joiner's resolutions. Mostly an event meets just
  the auth events that it cites, and every event in a state has passed that check, so it is skipped.
- **Parsing the levels** was then 35% of what was left: ruma parses the list of users for every check.
  It is now shown only the sender's and the target's levels, except for a change of levels or a
  restricted join. That serves every other check too.

In version 12 the benchmark's small merge went from about 60 to 25 µs, and its large one from 68 to 40 ms. The auth
difference and the conflicted subgraph still walk the power-level history.

The re-authorization no longer repeats the rules for an event whose auth events are as they were, and resolves merges up
to ten times the usual size itself, since handing one over cost it two turns. The run before that last change took 49 s
to re-authorize about 100,000 events, and the run after it 24 s, on a quieter machine.

### A wide graph hid more (`71b0e6c`)

`cargo bench -p wade-rooms --bench intake` gives a room 30,000 events at the width of the peak, and then has them all
re-authorized. By accident its first version changed the state once in six events, thirty times as often as the
scenarios do. That showed what the merge of two states, at 25 µs, had hidden.

| µs of CPU an event, 17,000 members, one change in 5 messages | intake | re-authorization |
|---|---|---|
| as it was | 2,523 | 1,134 |
| equal nodes are one node | 772 | 439 |
| and the rest below | 489 | 261 |

- Merges of different parents mostly come to the same entries, and each wrote its own nodes. Equal states then had
  different roots, so the next merge had to walk them to find that out, and wrote more. The write buffer now gives a
  recent node's number back for its digest.
- The heads were merged after every event, which was half of all merging. A message only carries on its parents'
  states, so after one that now waits for the end of the turn or the next change of state. A ban still counts
  at once for the event behind it.
- A result is written onto the input that is closest to it, and no longer onto the oldest.
- A state event keeps its entry and auth slots, which every merge had worked out again.
- An event that cites just what the state has is authorized without loading any of that, and a re-authorization loads its
  events 32 at a time.

I had planned a cache of authorization verdicts. The rules are 4% of the profile, and with 180,000 senders it would
seldom hit.

With one change in 150 messages, intake takes 176 µs and the re-authorization 63. In the full-size room they take 236
and 74, of which the signatures run beside the writer. The load was about 150 on 32 cores, so the rates, 2,600 and 3,500
a second, say little. Half of the re-authorization is now reading the events back.

`late-surprise` at a tenth of the size and half the length took its joiners 87 and 113 s of CPU to turn full before
this, and 45 and 68 after. Both runs were starved of cores and broke the promise of 3 s, as did a `deep-fork` with a
tenth of the members. That one had the right state 1.9 s after the fork's last event, but 35 s after the healing. No
speed would bring its stall down to 250 ms, since every new event descends from the 11,000 that must come first.

## Whether it still stands

Yes. All figures here are from busy machines.
