# A listed state took memory and disk

**How it showed.** A server that was asked for a state listed events without their auth events, and took a gigabyte of memory. Or it listed
junk, all of which was stored.

**The cause.** Answers for auth chains were gathered without a bound, and outliers passed no quota.

**The fix.** Chains are asked for one at a time, and 16 MiB of events at most wait for theirs. Once the room is full, what is stored is
charged to the server that listed it.

**The test.** `a_member_cannot_fill_the_disk_by_the_state_that_it_lists`.

**The cost.** A server that is no witness can bring 32 MiB of new state events an hour in one room.
