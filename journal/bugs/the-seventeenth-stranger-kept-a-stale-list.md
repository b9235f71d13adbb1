# The seventeenth stranger kept a stale device list

**How it showed.** A server fetched a list just before its join, the list changed, and it was never told.

**Cause.** Only sixteen strangers are recorded as readers, and the others were made up for only at our own user's join.

**Fix.** A list that has an unrecorded reader is marked, and is announced to each server that enters one of its user's tracked rooms.

**Test.** `a_stranger_that_fetched_a_list_hears_of_a_change_on_joining_however_many_had_asked`.

**Cost.** A new table, and an EDU to each newcomer for each marked user.
