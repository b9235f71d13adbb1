# Outsiders used up the members' overdraft

**How it showed.** A member's quota of pending events was full. An event of its own that lacked nothing was refused, although such events are welcome beyond the quota, since the others may be waiting for them.

**The cause.** Strangers had a part in the same overdraft, by name. An event that fails its own auth events lacks nothing and stays pending all the same, if nobody else needs the merge of its parents. A few hundred names filled the total.

**The fix.** Strangers got a smaller overdraft of their own.

**The test.** `outsiders_do_not_use_up_the_room_for_what_a_full_quota_waits_for`.

**The cost.** None for members. Strangers could keep their own overdraft full, so [it has since been removed](an-outsiders-junk-kept-newcomers-out.md).
