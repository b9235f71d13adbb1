# An unproven auth event kept the state flagged for good

**Found by** the simulator, in seed 6 with `--twists liar`, as soon as its limit `Disputed` asked for an open dispute. Until then that had excused any flag on a server that was once lied to.

**How it showed.** A newcomer's state was right, and still flagged after an hour.

**The cause.** An event cited old power levels whose key was second-hand. They were listed as an auth event to check, but an unproven event cannot be added to the graph. When the key came, nothing took the check up.

**The fix.** Proving such an event starts its check. Until then it raises no flag of its own.

**The test.** `an_auth_event_that_was_unproven_is_checked_once_its_key_has_come_and_the_flag_then_ends`.
