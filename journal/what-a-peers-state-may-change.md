# What a peer's state may change

## The problem

Where a parent is missing we ask a peer for the state. Any member can bring that about with an invented parent, and answer under a
second name. Whoever writes a link chooses the join's `via`. So neither the answer nor the name can be trusted as such (ruling 9).

## The choice

**Who is heard** is decided in [view/told_states/standing.rs](../crates/wade-rooms/src/view/told_states/standing.rs). A witness is the resident, or a named
server that is in the room. Any other member is a stranger. So is a server that our state lacks, if it is named or has cited a join that
our state allows, since a lie or a gap may have hidden it. A named server becomes a witness once that join has passed. Nobody else is
asked. A witness is believed beyond a stranger only about the states at our join, and a resident only until it has left.

**What is believed** across a gap is decided in [view/told_states/across_a_gap.rs](../crates/wade-rooms/src/view/told_states/across_a_gap.rs):

1. The peer's additions and their auth chains are replayed onto the states of the parents that we have, and again whenever
   [another parent turns up](../crates/wade-rooms/src/engine/told/known_parents.rs).
2. They are also replayed onto our current state. If resolving the first result with our current state gives just that, the peer's word
   is harmless, and stands. Otherwise we take the second result. Neither keeps [an entry that our state forbids](bugs/a-forgery-rides-on-a-supplied-state.md),
   or lacks [what its own power levels follow](bugs/a-state-that-no-fork-has-undid-a-setting.md).
3. For an event from before our join, the word of the resident stands, and so does that of the room's most powerful member. A lesser moderator's stands
   if [it could have made the difference openly](bugs/a-moderator-rewrote-the-past.md). Another's is refused unless it is harmless.

## Where this departs from the ruling, and why

- *A witness's omission can remove one kind of entry:* one that is [newer than the event](bugs/no-witness-could-undo-a-later-leave.md), and that we have from elsewhere.
- *It replays by depth, or failing that by time, and not in resolution's order.* That order puts the power events first. Whoever joined during a gap at whose
  end the room was closed would be dropped, and so would the topic of a moderator who was later demoted.
- *It does not always take our current state.* That has changes which the event does not descend from. An honest event beside a
  ban would be rejected here and accepted everywhere else, and the states after it would differ for good.

## What remains

If an honest gap holds a conflict that removes one of our entries, we keep the entry until the gap is filled. If it never is, we differ
from the others in that slot until a newer event takes it. That is the price of letting no omission remove anything.
