# True events stayed forgeries after a partition

**How it showed.** In the simulator, among honest servers, one ended with other power levels than the rest, though it held every event. It rejected all that was sent afterwards.

**The cause.** In a partition it had three changes of the levels only on second-hand keys, and a witness lacked them, so they were left out as forgeries. Only the checks of a supplied state looked
for such keys again. The history settled every supplied state before the partition ended, so there were no more checks.

**What failed.** To look again whenever a peer shows another state. The room had fallen silent by the time the keys could be had.

**The fix.** While a room has forgeries, repair seeks their keys first-hand, after 15 s and then ever more rarely, down to once an hour.

**The test.** `the_key_of_a_forgery_is_sought_even_if_no_state_is_being_checked`. It marks the forgery in the database of a room's founder, which has no supplied state to check.

**The cost.** In such a room, an hourly request to each server whose events are unproven. A server with `repair = false` does not look.
