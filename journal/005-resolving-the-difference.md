# State is a Merkle trie on disk, and a merge costs what differs

## The problem

At peak nearly every event has several parents, so nearly every event is a merge. ruma's `resolve`
on this room's whole state takes 775 to 895 ms when two keys differ: one event a second, against 300.
Every event also needs its own state kept, for history visibility and for `/state_ids`.

## How to keep states

| | a change | restart | diff of any two | digest |
|---|---|---|---|---|
| Snapshots and chains of deltas, as in Synapse | one row, and now and then a whole snapshot | nothing to load | whole states | no |
| A persistent map in memory, with deltas on disk | a path in memory | load 290,000 entries | by pointer, while both are in memory | extra |
| **A persistent trie whose nodes are rows** | a path: about 6 rows | nothing to load | the difference | built in |

We built only the third, because the others fail requirements and not just benchmarks. A state is
the number of its root. Nodes never change, so readers need no lock and no invalidation, and a sync
is a diff between two numbers.

The key is laid out as `member | server | user`, with path compression, and each node counts the
joined and invited members below it. So "is this server in the room at that event", the member counts
and "all state but the members" are questions about a prefix, and none grows with the members.

Children are referred to by number and not by digest. A branch is then about 130 bytes where it
would be nearly 800, and a change must load the siblings along its path to hash them; they are
nearly always cached.

## How to resolve

The conflicted set is a trie diff. The hard part is the auth difference, which must leave out whatever
the *unconflicted* state reaches, and that is nearly the whole room. Reference counts over the chain
would have to be kept for every state. We search upwards instead: from the event in question along
`auth_edges` until we meet an unconflicted event. For the events that matter (current power levels,
join rules) that is the first step. It costs one more table, of about 3.5 small rows per state event.

The plan was to hand the trimmed inputs to ruma's `resolve`. We could not: its replay has ruma's
reading of power-level changes built in ([003](003-the-language.md)). A change that Synapse accepts
would be accepted on receipt and lost in the next merge. We looked for a way to disguise the content
so that ruma reads it as Synapse does, and there is none that ignores context: within one replay the
same event is first the change being judged and then the levels that others are judged by. So the
replay loop and the mainline order are ours. The rules, the auth event selection and the power sort
are still ruma's.

## Figures

`cargo bench -p wade-graph`, in memory, 70 power-level changes, medians of three runs on a busy machine:

| version | members | one change | merge of 2 renames | merge of 2 × 1,000 renames |
|---|---|---|---|---|
| 11 | 1,800 | 4.5 µs | 31 µs | 20 ms |
| 11 | 180,000 | 11 µs | 41 µs | 32 ms |
| 12 | 1,800 | 4.7 µs | 64 µs | 61 ms |
| 12 | 180,000 | 11 µs | 59 µs (87 in the worst run) | 68 ms |

Version 12's conflicted subgraph and the mainline both walk back through the power-level history as
far as the oldest conflicted event. It did show: see [091](091-what-a-merge-really-cost.md).

## How we know it is right

Random graphs in all three versions, pushed in random order with restarts, must give the verdicts and
states that ruma gives on whole states. It passed 3,000 seeds. To see that the test can fail we broke
the code four ways (no subtraction of the unconflicted chain, no auth difference, no conflicted
subgraph, no mainline order), and the usual 300 seeds caught each.
