# `make-admin` gave too little to upgrade a room

**Found by** a tester.

**How it showed.** In a room of version 12 the new admin got level 100, and a tombstone takes 150.

**The cause.** A creator's power is no number, and 100 stood in for it.

**The fix.** A creator gives the highest level that anything needs, and 100 at least. The first fix looked only at the list of event types, which a tester found.

**The test.** `the_admin_whom_a_creator_makes_can_upgrade_the_room`.

**Cost.** None.
