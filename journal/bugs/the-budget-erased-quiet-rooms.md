# The disk budget erased quiet rooms' history

**How it showed.** One room filled the disk and could not free it: it had a dead server, much state, a few large messages or partial state.
Every other room was cut to 2,048 events, for good, and the budget was still not met.

**The cause.** Rooms were ranked by rows, those that could give none were passed over, and the loop went on while any room had rows to give.

**The fix.** A room is measured by its bytes, whether or not they can expire, and gives up rows only while it holds more than an equal share.
The bytes are added up, since a sample misses a few large events. What is in no room [takes nothing from them](uploads-cost-the-rooms-their-history.md).
Nothing expires while a purged room is being erased.

**The test.** `a_quiet_room_does_not_pay_for_a_room_that_cannot_free_its_space`, `no_room_pays_for_one_that_cannot`.

**The cost.** The budget stays unmet in more cases. When it is short, each step reads through the tables of events and states.
