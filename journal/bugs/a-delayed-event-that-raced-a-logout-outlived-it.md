# A delayed event that raced a logout outlived it

**Found by** a model testing clients.

**How it showed.** This story failed: A thief keeps scheduling power levels with Ada's token while she logs out everywhere. None may be left for him to send.

**The cause.** A request that was admitted before the logout was saved after it.

**The fix.** The commit keeps it only if its device still exists, and the request gets 401 otherwise.

**The test.** `a_delayed_event_that_races_a_logout_ends_with_it`.
