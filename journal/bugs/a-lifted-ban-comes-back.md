# A lifted ban comes back

**How it showed.** A member without power cited, as a parent, a ban from before our join that had long been lifted. With the resident away, its
second name was asked for the state before the ban. It told the present one, or refused, which has us use our own. The user was banned again.

**The cause.** On top of a later state, the events that lifted the ban are in both auth chains. Resolution then does not replay them.

**The fix.** A state is refused if it would make its event win against the entry that has replaced it.

**The test.** `a_ban_from_before_our_join_that_was_lifted_does_not_come_back`.

**The cost.** One more resolution, where a state is supplied for a member event or power levels that have been replaced.
