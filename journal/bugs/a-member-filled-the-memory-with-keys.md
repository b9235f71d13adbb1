# A member filled the memory with keys

**How it showed.** By reading. A member could have us keep 100 MiB of keys a day, and all of them are loaded at each start.

**The cause.** Keeping a server's keys had a rate, and no total.

**The fix.** They have 96 MiB in all, half of which is only for servers whose keys are of an honest size. Keys that would outgrow it are only cached.

**The test.** `the_keys_that_are_kept_have_a_total_and_heavy_ones_leave_room_for_honest_ones`.

**The cost.** After ten days of such an attack, the keys of servers that we newly meet are fetched again after each restart, and are lost if their owners die.
