# A ban that a stale state had undone never came back

**How it showed.** A member sent a message with an invented parent, and told us a state from before a moderator's ban. That did no harm, since resolution put the ban back. Then the moderator was demoted, and it no longer did.
The spammer was joined here for good, though other servers had the ban in that state, and told us so.

**The cause.** A stranger's addition to a supplied state must be allowed by our present state, and must not seem newer than the event. The demotion failed the first test, and a backdated message the second.

**The fix.** Neither test applies to an entry that our own state had when we took the supplied one, if ours has since fallen back to what that has, and the gap is still open. The rule is in [omissions.rs](../../crates/wade-rooms/src/view/told_states/missing_entries.rs).

**The tests.** "a ban that a stale state has undone comes back on the word of any member that has it", and the four after it.

**The cost.** While a gap is open, a member can bring back such an entry though it has truly lost. That takes a true fork from before the entry, for which it could have told us the same state in the first place.
At first it could also bring back [the loser of a race](a-member-brought-back-the-loser-of-a-race.md).

## What is left

Until the gap is filled or such a server is heard, the ban is undone (`a_stale_state_undoes_no_ban_though_nobody_contradicts_it` is expected to fail). Only Wade servers show us a difference unasked.
No word brings the ban back if it reached us after the stale state did, or while our state was partial.

We tried never to keep a stale state, and always to take our own with the peer's additions. That keeps the ban. But it also keeps it if the fork is true and its first event is lost, and then every other server undoes it
("a true fork behind a gap undoes the ban as it does everywhere" failed). And our guess at the state before a kick no longer undid what had crossed that.

To test the state again at the demotion would fail in the same way. The two stories differ only in the parent of an event that we never see, so any rule that does not hear another server differs from the room in one of them.
The lie gains the member nothing else: a true fork undoes the ban on every server, in room version 12 too. In a random siege by a member, ruma's resolution over the same heads lost the same ban in 41 of 42 cases.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes`.
