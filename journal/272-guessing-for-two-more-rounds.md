# Guessing goes on for two more rounds

In `chaos` ([271](271-chaos.md)) a newcomer read nothing for 8.6 s. Guessing had ended with the join settled ([006](006-edges.md)), so the
timeline waited behind a new edge, and that edge for a witness that had just fallen silent.

I had taken the joins into a healing fork for another fault. In a run with ten of them, the three longest silences after a first message were 2.2, 2.0 and 1.6 s,
and two ended at the moment that the witnesses agreed. Nobody was silent there. The other side's whole branch is edges to such a newcomer:
193 with 94 states, which took about a second to settle, and a new edge has to wait its turn.

- **Go on without a witness that is a second late.** Then a resident's lie is shown as complete because an honest server was busy.
- **Always guess while the state is partial.** A stream of invented edges then keeps it partial for ever.
- **Guess for a bounded number of rounds.** Chosen. A round is the review's wait for all that was guessed when it began, and guessing ends when the third begins.

Every witness is still heard before the room turns full, so a silent one now costs time to full state and no more. Invented edges can add two
more waits for denials, of a minute each, or of five if fewer than three servers will deny them.

The same run afterwards had no silence over 1.0 s. But that is one run, on a less busy machine, and three other seeds had none over 1.3 s before the change.
The dense seeds 9004, 9105, 9106 and 9108, which had broken `join`, now kept it, at loads of 30 to 100. A seed fixes the faults and not the races.

**What is left.** Once the room is full nothing is guessed. An old event that turns up then still holds up its descendants for as long as a witness is silent,
up to 10 s. That is not rare: four of the 52 newcomers in two dense runs stood still for 6 to 10 s in this way, soon after they had full state. The third silence above was the feed's, while the resident took in the other side's backlog,
and I have not found where a second of it went.
