# "Before our join" is three questions, each with one definition

**The problem.** Seven functions said whether an event was before our join, two of them under one name. The writer and the view each had their own
`row_of_join`, `state_at_start_of`, `was_withheld` and test for a parent of the join. A fix to one copy could miss the other, and no reader could tell which differences were meant.

**What they turned out to be.** We compared them clause by clause.

| it was | it asks | it is now, in `our_join.rs` unless a place is named |
|---|---|---|
| `is_boundary_event`, and part of the view's `is_at_join` | Does the event *seem* older, by depth and time? | `is_boundary_event` |
| `is_below_join` | *May* it be an ancestor? It is asked once, and the answer is stored. | unchanged, in the judge |
| five copies of the test of that answer and the event's row | the same, later | `is_since_join` and `is_up_to_join` |
| `is_ancestor_of_our_join` | *Is* it one, by a walk? | `join_descends_from` |
| `leads_to_state_at_join`, and the view's `may_lead_to_state_at_join` | Is the state at the join worked out from it? | `gives_state_at_join`, which may say "unknown" |
| `precedes_join` | Did it come with the join's answer, or before? | `came_as_history`, in the engine's base |
| the view's `is_at_join` | Can only a peer know its state? | `has_only_a_told_state`, in the view |
| wade-resync's `is_at_join` | Is this ID the join or one of its parents? | unchanged, and now alone with that name |

**The options.**

- *One predicate.* It cannot be had, and `tests/our_join.rs` has the two events that show it. A lagging server's new message on an old parent does not seem old, and must be shown.
  Yet it may be an ancestor, and must not be a head. A backdated child of our join seems old, and cannot be an ancestor. One answer for both would lose the first message or drop the second head.
- *A struct that holds the boundary, the resync and the row.* Not built. The writer would borrow its records for it while it reads events from the buffer, which needs `&mut`, or would clone the boundary for each question.
- *Plain functions of those values,* with the walks over the `StoredEvents` that both sides already implement. Chosen.

**Differences that stay, on purpose.**

- A walk that ends at its bound counts as "no" in the writer's `leads_to_state_at_join`, and as "yes" in the view's `may_lead_to_state_at_join`, where a wrong "no" would cost that state an entry.
- The view counts a parent as our own only with a full state, which it needs. The writer also counts a provisional one.
- The join's own row is both up to the join and since it.

**What it gained.** No answer changed, and no speed. The view also demanded partial state before it asked for a parent of the join, which a resync implies.
The simulator's traces of seeds 0 to 29 were those from before the change, and 100 new seeds passed.

**What is left.** The feed has its own `is_boundary_event`, which is about a peer's join and not ours.
