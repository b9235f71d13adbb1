# Void receipts cost much CPU

**How it showed.** An EDU with 10 MB of receipts took 8 to 24 s of CPU, even if its sender was in none of our rooms.

**The cause.** Each receipt was checked by itself, in two reads on other threads, and the sender's place in the room was looked up for each.

**The fix.** Receipts are not parsed in a room that their sender is not in. The others are checked 500 in a read.

**The test.** The story `void-receipts-cost-little-more-than-reading-them`, which holds a stranger's receipts, and a member's for users who are not in the room, to the cost of reading them.

**The cost.** None. Receipts that count are still a row each.
