# One waiting alias held up all new aliases

**How it showed.** For up to 55 s nobody could make an alias, while one request waited for the state of its room.

**Cause.** It waited with the lock on aliases held.

**Fix.** The membership is checked before the lock is taken.

**Test.** `a_request_that_waits_for_a_rooms_state_holds_up_no_other_alias`.

**Cost.** None.
