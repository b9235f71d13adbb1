# A name that was changed during a join never reached the room

**How it showed.** Both requests succeeded, and the room kept the old name.

**Cause.** The join had read the profile before the change, and the change did not yet find the user in the room.

**Fix.** The profile is compared again after a join, and after the creation of a room. So it is if the client has hung up, and after a join
that a crash or a lost answer cut short.

**Test.** `a_name_that_is_changed_during_a_join_reaches_the_room`, `a_name_that_is_changed_before_a_join_is_made_again_reaches_the_room`.

**Cost.** One more read for each join. One that has to be made again loses a name that the client gave for that room alone.
