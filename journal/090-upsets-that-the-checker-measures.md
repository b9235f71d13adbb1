# An upset counts only if the history shows it

`late-surprise` and `deep-fork` are easy to pass by accident. If the resync comes early, or the
resident happens to mention the departed admin, nothing is ever misjudged. So a scenario states its
aims, and the checker counts: unauthorized events that a client was shown and then told to withdraw,
and events that are ancestors of one side's last event and not of the other's. That earned its keep
at once. Three early runs on starved servers overturned only 9,793, 3,131 and 6,834 of the 11,250
events, since the rest had not been shown yet.

**Who forges.** The stand-ins' graph has no rejected events and no resolution. A forgery is therefore
kept in it as a node that changes no state, which is what a rejected event is. The other stand-ins
cite it like any event. Honest servers with full state would not, but this way no valid event can be
judged without it. The scenario has no founders, since a joiner would get the state from one.

**Who forks.** Real servers. Ten thousand events a side to 2,400 stand-ins would be 48 million
deliveries, so the full-size state is put on four servers instead.

**A mistake in the checker.** It took an event for passed by a limited sync if that sync showed
something later in the oracle's order. Across a fork that order means nothing: the first run reported
a stall of 209 s and 57 events as late, and the same history gave 14.7 s and none once an event was
put in the last gap before one of its descendants was shown. A review found that too kind, since any
unrelated gap then ended a stall. Now the event counts as passed only when the descendant is shown. The
figures below were judged by the kinder rule.

**Two mistakes in the lab.** Every lab pinned its first server to cores 0 and 1, so several on one
machine starved each other while half of it was idle; my first three rounds of figures were worthless.
And every certificate was on P-384, our library's default, whose arithmetic was among the top entries in
a joiner's profile. Servers now have P-256 keys, under an authority that keeps P-384.

## Results

One run each, at full size, with each server on two cores of a 32-core machine at a load of about 30.
Every promise held in both. The run of `late-surprise` before this one broke `join` in the side room
([092](092-carrying-on-through-an-upset.md)).

| | `late-surprise` | `deep-fork` |
|---|---|---|
| the upset | 9,411 withdrawn, 1,839 reinstated | 11,155 deep, 3,300 conflicts |
| from holding the events to the right state (goal: 2 s) | 24 s | 0.43 s |
| `stall_ms` (goal: 250) | 7,670 | 8,200 |
| longest echo of a server's own event | 1.24 s | 0.60 s |
| slowest message in the side room | 1.09 s | 1.81 s |

Three of the four goals are missed. The fork's stall is its backlog, all of which is deliverable from
the moment of healing. The joiner's is its own broadcast to 2,400 servers, on cores that also take in
the state; for what it receives the median was 0.25 and 0.36 s on the two joiners, and the worst 3.7 s.
The 24 s are a review of 100,000 events, from the last request for an edge's state; from the end of the
bulk download it was 75 s. See [091](091-what-a-merge-really-cost.md).
