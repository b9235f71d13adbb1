# A held user learnt who joined

**Found by** a review of [the gate](../one-gate.md), and a tester.

**How it showed.** Her sync named a later member in `device_lists.changed`, and so did the user directory. Strangers got the summary of a room whose closing was attested.

**The cause.** These read the room's marks or its state directly.

**The fix.** They ask the gate.

**The tests.** `nobody_walks_into_a_room_whose_closing_is_attested` has the summary. The other two have no test of their own.

**The cost.** None.
