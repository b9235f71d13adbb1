# A rotation disowned events from a clock that was ahead

**Found by** a model testing the operator's tools.

**How it showed.** A clock was two hours ahead, was corrected, and the key was rotated. Newcomers could not verify what it had signed.

**The cause.** The key was retired at the present time.

**The fix.** It is retired no earlier than the latest date that the database has noted, if that is at most a day ahead. The first version had no such bound, and a model testing it kept a stolen key valid for a year. What a clock further ahead has signed is still disowned. After a crash, that note may be a little older than the last event. A key that is retired already stays as it is, since peers have its document.

**The test.** `a_rotation_disowns_no_event_from_a_clock_that_was_ahead` and `a_rotation_ends_a_stolen_key_though_the_clock_was_once_ahead`.
