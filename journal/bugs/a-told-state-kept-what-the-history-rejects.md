# A told state kept what the history rejects

**Found by** the simulator, in seed 134.

**How it showed.** A newcomer ended with a ban and power levels that every other server rejects. Two honest witnesses differed from it, and could not prove it wrong.

**The cause.** Its join cited a message with an invented parent, and the resident told a state there with two forgeries that their own auth events allow. A witness's omission removes nothing.
The newcomer fetched the history, which rejects both. But the history replaced only the states that it gives whole, and behind an invented parent it gives none.

**The fix.** A state event that its derived state forbids is taken out of every state that stays told, with all that rests on it (`told/from_creation.rs`). Their slots get what they had before that event, and the witnesses are heard again.
The event also gets its verdict in the graph, so that no witness can add it again.

**The test.** `what_the_history_rejects_leaves_a_state_that_was_told_behind_an_invented_parent`.

**What is left.** A forgery stays if an ancestor of its own is lost, or if the history has over 2,000 events. A stored state is corrected when a peer next differs from it.
