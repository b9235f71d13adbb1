# Three tests relied on a short moment

Each failed now and then, and the server had done nothing wrong. Their limits are the same.

| test | the cause | the fix |
|---|---|---|
| `a_join_that_the_resident_took_is_finished_after_a_crash` | It held back a key, for which a join waits less than a second. So the join could end before the crash. | It also runs with the answer itself held back, and only then must the join be unfinished. |
| `a_bad_event_gets_the_specifications_error_and_changes_nothing` | The commit that announces a new user's device could follow the first of two tokens that must be equal. | It waits for that commit. |
| `a_host_that_cannot_call_can_still_be_called`, and any other of the lab's tests of faults | A free port was found by listening on it. A process that another test was starting kept a copy of that socket for a moment, so the port was in use. | The socket does not listen. |
