# History took a join that had since been replaced for one that had lost

**How it showed.** A newcomer was never shown the messages of a user who had joined beside its own join, and had left again.

**The cause.** A join that the state at our join lacks counted as lost, unless the current state had that very event.

**The fix.** It is enough that the current state's member event descends from it.

**The tests.** `a_join_that_the_current_state_has_replaced_did_not_lose`.

**The cost.** None.
