# A rotation disowned events from a clock that was ahead

**Found by** a model testing the operator's tools.

**How it showed.** A clock was two hours ahead, was corrected, and the key was rotated. Newcomers could not verify what it had signed.

**The cause.** The key was retired at the present time.

**The fix.** It is retired no earlier than the latest date that the database has noted. After a crash, that note may be a little older than the last event. A key that is retired already stays as it is, since peers have its document.

**The test.** `a_rotation_disowns_no_event_from_a_clock_that_was_ahead`.
