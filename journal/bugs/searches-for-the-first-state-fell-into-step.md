# Searches for the first state fell into step

**How it showed.** The state machine was played against random rooms of 2 to 30 servers that deny, stall, fail or lie, in which one server knows the state before one event. In 6% of them that server was not asked about that event in a day.
The smallest had two servers. One had no fault at all: thirty servers denied at once.

**The cause.** The searches for the join, its parents and other boundary events shared their turns, and so could repeat one pattern for good.

- They shared one place among the room's servers, and each always skipped the servers that the other asked.
- They shared those present at a [roll call](a-roll-call-starved-the-absent.md), and the one turn in five that went to the absent. It always fell to the same search.
- A liar that was always present sent a search back to its first silent witness each time.
- After each wasted download the same event came first again.

**The fix.** During a resync each search keeps its own place. It asks each server that is present once, and then one in its usual turn. A server's unusable state sends it to the witnesses only once.
Of the events that wait together, the least tried goes first.

**The tests.** Those in `fetch/tests/state/turns.rs`.

**The cost.** In 2,000 such rooms the right server was now always asked, though after days where many stall and it misses every call. It was asked within ten minutes in 1,588, where it had been in 1,498.
But in 22 it took over ten minutes, and had not before. A server that misses the call now waits for all those that answer it and stall, and not for four.
