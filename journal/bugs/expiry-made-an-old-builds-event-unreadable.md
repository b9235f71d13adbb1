# Expiry made an old build's event unreadable

**How it showed.** By reading: in a database from before retention, an event could no longer be unpacked once a parent more than 1,024 events back had expired.

**The cause.** Those builds named any parent by its number. A sweep rewrites only the children that are near.

**The fix.** A room's first sweep lists the far parents, and every sweep rewrites their children too.

**The test.** `an_event_of_an_earlier_build_stays_readable_when_its_far_parent_expires`.

**The cost.** Each room's first sweep reads all its events once, beside the room's writer.
