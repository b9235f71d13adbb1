# The simulator's check of order raised false alarms

**How it showed.** Six seeds failed with "finds an event before its ancestor", although no server could have done better.

**Cause.** Every path between the two events led through one whose every copy was destroyed. The check read that event from the lost
disk and walked through it. No server can know of that descent (limit 1).

**Fix.** The walk stops at an event that nobody holds. The seeds in which a page really passed a parent still fail.

**Test.** `no_order_is_demanded_across_an_event_whose_every_copy_is_destroyed`
