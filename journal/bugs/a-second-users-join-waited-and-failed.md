# A second user's join waited, and failed with 503

**How it showed.** While the state was partial, a second user joined through a server that the first had not named, and whose latest events were slow to come.
The join got 503 after 30 s. So it did if those events came in time and the join then lost to a ban.

**The cause.** Such a resident's word [does not make the join a head](another-users-resident-silenced-us.md), so it waited for its ancestors. And we looked only once,
after 0.7 s, at whether it had lost.

**The fix.** We look every 0.7 s. And if the room is public and the join cites no member event, we sign it again on our own heads, with the auth events that our first resident
gave. The stranger's parents are then behind nothing that we send. It could hide a ban from us, as it could with true parents, and full state rejects both joins.

A kick that cites one of the two joins would lose to the other. If that other is the one in our state, we sign the user's leave.

A user who has a member event still waits. That may be an invite or an unban among the missing ancestors. A join that did not follow it would be rejected, with all that they
then said. A restricted join needs the resident's signature, and waits too.

**The tests.** `so_does_a_newcomer_whose_resident_the_first_user_did_not_name`, and the stories `a_second_join_waits_for_its_ancestors`, `a_repeated_join_undoes_a_kick` and `a_join_beside_a_ban_is_not_answered`.

**The cost.** Such a user has two join events in the room. A kick that follows only the one in our state is undone when the other is merged, as by any join that crosses a kick in a public room.
A ban is not.
