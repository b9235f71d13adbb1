# A busy server began to read the present

**Found by** a review of a storm's logs, and seen again in two of fifty newcomers, and 160 times in a storm among the slow.

**How it showed.** With no outage, a server showed a witness's messages ahead of events that it held already, and so took each in twice when it had least time.

**The cause.** It asked only whether the room was slow at that moment. A newcomer that had just turned full, or a room whose events waited for a key, passed for one with a long gap.

**The fix.** No reading begins for 30 s after a room's [window](../the-writer-pulls.md) was full, or it stayed short. The next storm had none, and the next among the slow had 9.

**The test.** `a_room_counts_as_busy_for_a_while_after_a_lasting_shortage_and_not_after_a_pause`. It covers the sign, and no test covers its use.

**The cost.** A room that has 2,000 pending events and then a true gap waits for the fill. A member can bring that about.
