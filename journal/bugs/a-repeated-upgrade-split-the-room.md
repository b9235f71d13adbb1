# A repeated upgrade split the room

**How it showed.** After a double click the tombstone led to one new room, and the aliases and the directory to another.

**Cause.** An upgrade never looked for a tombstone, and nothing ordered two of them.

**Fix.** A room's upgrades take turns. If it has a replacement that one of our users is in, the same user and version get that room, with
the remaining steps done. Any other upgrade is refused.

**Test.** `an_upgrade_that_is_repeated_names_the_same_room`.

**Cost.** To upgrade a room anew, its tombstone must be emptied or its replacement left first.
