# A device that was added during a join was never announced

**How it showed.** A room's server took our join and fetched the user's devices. They changed before we had stored the join, and that server
never heard.

**Cause.** The announcer did nothing for a room that was new to it.

**Fix.** When a room is new, or has more of our users, all its servers count as newcomers, and those that hold an old list are told.
If sixteen strangers had asked for the list, a further one is not recorded, so then all the servers of a new room are told.

**Test.** `a_change_of_devices_during_a_join_reaches_it_however_many_strangers_had_asked_before`,
`a_change_of_devices_during_a_join_reaches_a_server_that_had_fetched_them`

**Cost.** After a join, one look-up in the background for each of the room's servers.
