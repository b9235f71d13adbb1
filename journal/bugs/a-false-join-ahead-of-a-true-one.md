# A false join ahead of a true one read the room from then on

**How it showed.** Mallory joined a private room on a state that her server had made up. When Alice later joined the true room, the two branches
were merged, the forged join rules won, and Mallory read everything.

**The cause.** A second join was taken as a plain event, and its resident's answer was thrown away.

**The fix.** That answer is now compared with the unproven events on which our last join rests (`membership/join/later.rs`). They are rejected, and a
new participation begins, if the answer has only proven events of their supposed server and its resident does not know them. Mere absence is not enough:
any member could then undo a room whose founder is dead, by inviting one of our users.

**Test.** `a_true_join_overturns_a_false_one_that_came_first`.

**What is left.** If the forgeries are in the name of a server whose key nobody has, the two answers are one word against another, and [the first stands](../two-pasts.md).
