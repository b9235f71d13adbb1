# A restore lost invites and revived others

**Found by** a model testing the core.

**How it showed.** An invite from after the backup was gone, and one that had been withdrawn was back. A knock from after the backup could not be taken back.

**The cause.** Nobody tells a server again of a membership from outside the room, and the ledger noted none.

**The fix.** The ledger notes each, and a restore redoes a user's last one in a room unless a join follows it. An invite also ends if the user has since joined and left. That costs each invite a second sync, and a copy in the ledger and in the database.

**The test.** `only_the_invites_that_stand_are_shown` and `a_knock_from_after_the_copy_can_be_taken_back`.
