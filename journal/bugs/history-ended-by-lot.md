# History ended by lot

**Found by** a model testing the room engine.

**How it showed.** Among eleven servers, nine of them latecomers, a scroll ended after as few as 20 of 1,100 messages, though the founder was up and had them all.

**The cause.** Each page was asked of the resident and four members drawn by lot. If those lacked it, it counted as lost.

**The fix.** Pages, links and dates now share one list: the resident, the moderators' servers, the authors of what follows the gap, and then other members.
Up to 35 are asked before a page counts as lost, which in a small room is everybody.

**What is left.** In a larger room, a page that only one ordinary member holds can still be missed.

**The test.** `history_goes_on_while_the_founder_is_up_and_has_it`.

**The cost.** A page that nobody has takes up to 35 requests instead of five, and in a small room any dead member has its two minutes.
