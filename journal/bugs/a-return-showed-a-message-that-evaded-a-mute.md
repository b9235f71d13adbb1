# A return showed a message that had evaded a mute, and hid honest ones

**How it showed.** After our return to a room, a message was shown that had evaded a mute, or that a user had backdated after leaving. An honest message stayed hidden if its sender had been kicked
before the join that came back, if we returned twice, or if an invite had taken the place of that join.

**The cause.** We noted senders, in two lists by why they were out, and worked out from each change of their membership what to show. A note then covered messages that were hidden for other reasons,
and each path that a membership could take needed a case of its own.

**The fix.** We note only the rows of the messages that soft-failed while their sender was out. Each row has the state in force when it came. So one function in
[senders_who_were_out.rs](../../crates/wade-rooms/src/engine/timeline/senders_who_were_out.rs) can compare the membership that the message cites, the one that hid it, and the present one:

- If the stay that it cites had ended, that end must have lost in resolution, and its sender be joined. After our return we must have seen it lose, since a resident may merely lack it.
  They may have left and come back beside a removal that has lost, but not beside a leave of their own.
- If its sender's join had only lost, they must have been let in or invited since. A message that comes after a first invite was always shown.
- Nobody may have removed its sender since the join that it cites, and the power levels of both times must allow it, unless we have seen the earlier ones lose.

**The tests.** Those in [tests/hidden_while_out.rs](../../crates/wade-rooms/src/tests/hidden_while_out.rs), and the stories `a_return_shows_no_message_that_evaded_a_mute` and
`a_return_shows_a_kicked_users_message_whose_join_came_back`.

**The cost.** One record for each room, in place of two. It has up to 2,048 rows, and is written whole when it changes. It is filled once from the rows before an older build's last soft failure.

**What is left.** A kicked user's message stays hidden if the join that it cites never counts, since anybody can make such a join on old parents. So does a message whose sender's ban lost while we were out,
as it always has: the state at our return does not say whether the ban has lost or is only missing. [Our join's ancestry now does](a-ban-that-lost-in-our-absence-hid-a-message.md).

## A stay that is made up

A user's server chooses which member event their knock or leave cites. So it can put a line in force that has a join on old parents, and the messages under that join are then shown.

That [no longer undoes a kick](a-made-up-stay-undid-a-kick.md). It still works for a user whom nobody removed (`a_user_who_was_never_let_in_is_not_shown_for_making_up_a_stay`). To count only a join or an invite that is
in force would stop that. But the very same events are made by an honest user who got in as the room closed, spoke and left, and their message would be lost, which is worse.

The rule has changed since: [what was hidden or redacted stays so](../what-was-hidden-stays-so.md).
