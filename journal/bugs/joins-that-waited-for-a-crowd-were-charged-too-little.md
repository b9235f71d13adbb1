# Joins that waited for a crowd were charged too little

**How it showed.** `members_who_keep_pushing_joins_on_one_parent_hold_up_nobody` failed on an idle machine with PostgreSQL: memory grew by about 230 MiB, where 200 are allowed.
It grew by 30 MiB a second for as long as the flood lasted, so a busy machine, which floods more slowly, had always passed.

**The cause.** Once the heads are too many, further joins wait in memory. Each counted as one unit of its server's quota, which is reckoned at 1.5 KiB, but took several times that.
Eight members could have had 58,000 of them wait before one was refused.

**The fix.** A member's pushed change of state weighs seven more once it waits for the heads to be fewer, while its server is within its quota. Nothing that was acknowledged is dropped, and only what comes next is refused.
The overdraft, for events that lack nothing, is as it was. With it, about 14,500 can wait.

**What failed.** To add that weight in any case. A member could push joins on a parent that it sent only afterwards, and so overrun the room's total and keep honest servers' events out (`joins_that_begin_to_wait_all_at_once_use_up_nobody_elses_quota`).
So every pushed change of state weighs two more from the start, and fewer can be staged. With all that eight members could stage, memory grew by 262 MiB before and by 124 after
(`members_who_stage_joins_behind_a_withheld_parent_hold_up_nobody`).

**The tests.** The same, unchanged, which now grows by about 110 MiB on that machine, and `a_server_whose_joins_wait_in_thousands_is_refused_and_others_are_not`.

**The cost.** Among that many heads a server has used up its quota once 2,500 of its changes of state wait, not 20,000. While others have filled half of the room's total, that is 16, not 128.
A change that the current state would hide waits from 128 heads on.
