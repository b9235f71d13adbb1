# A flood of heads took all the room that each merge made

**How it showed.** 1,100 joins had one parent. After each merge there were 1,024 heads again at once, so an honest message that crossed the merge was not shown, and waited among the flood.

**The cause.** [What had waited](a-valid-head-waited-for-the-whole-crowd.md) was taken in up to the very bound.

**The fix.** It leaves room for eight more. At first it did not after a restart or a re-authorization, which look at every pending event again.

**The test.** `what_has_waited_leaves_room_for_a_message_that_crosses_the_merge`.

**The cost.** The last of those that wait can need one more merge. A ninth new head between two merges still waits until it is cited.
