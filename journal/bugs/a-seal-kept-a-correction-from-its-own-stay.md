# A seal kept a correction from its own stay

This bug has since been [mended](../rejoining.md#seals).

**How it showed.** In the simulator (seed 719956 at `12ef8530`). A liar left members out of the state at our join to a private room, so we rejected their events. Our user left, and came back through one of those members.
A witness corrected the lie, but the events stayed rejected, and so did the join rules and power levels that cited them.

**The cause.** The earlier stay was [sealed](a-made-up-state-reads-around-its-seal.md), and no state is derived from a sealed one. That also holds within the sealed stay, so the correction reaches only the event at which the state was supplied.
Nor could the seal be lifted, since that takes a server whose state is the same as ours.

**What was tried.** Re-authorization derived an event's state anew from sealed parents, if its row was older than the seal. That mended the case, and was undone because it did more harm.
The resident of a made-up rejoin is a witness too, and is asked about the earlier stay's states. A moderator who had been banned in that stay could "correct" its first state with a backdated ban, and so withdraw all that its target had said.
`a_made_up_state_withdraws_no_message_that_is_sealed` guards against that. A cure must tell such a witness from one that the lie had left out, and neither is a server of the sealed state.

**The test.** `a_correction_reaches_an_earlier_participation_that_is_still_sealed`.

## It also needs no liar

A stay that ended under partial state only guessed its states, so the next one asks for the first of them and derives the rest. Under a seal nothing is derived, and to lift the seal does not start that again.
A message whose state is a guess is shown only to those who are known to have been joined, and so stays hidden from a user who was invited. That is probably what happened in seed 719936.
The test is `a_message_whose_state_an_earlier_participation_guessed_is_shown_once_its_seal_is_lifted`.

## A false correction outlasts the seal

The seal keeps such a ban from spreading, but it is stored. If a true join lifts the seal and a witness then corrects the same stay in anything, the ban counts from there on, also in the present state.
To refuse every correction of a sealed state would lose the true ones for good, and has not been tried. The test is `a_made_up_state_withdraws_no_message_once_a_true_join_has_lifted_the_seal`.
