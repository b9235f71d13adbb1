# A join that was lost with its only witness left its user joined at home

**How it showed.** The resident died with the join and its parent. The other member denied the join, and the user stayed in a room that had never heard of them.

**The cause.** We join again only through a witness, since whoever we join through becomes one (ruling 9). Without one nothing happened.

**The fix.** If the room has never confirmed the join, nobody does now, and members have denied it for eight times `rejoin_after_s`, our users leave.
They can then join through a server of their own choice.

At first that held only under partial state, for fear of a member that lies while the witnesses are away. Nothing tells that member from an honest one whose witnesses are dead: both
name old heads and deny the state. So the choice is between a leave that was not needed, which every server sees and its user is told of, and a user who speaks to nobody for ever. We take the first.
In a public room it costs a new join. In any other it costs an invite, so there, if we have the state, the witnesses get 360 times `rejoin_after_s`, which is a day.

**The tests.** `a_user_whose_witnesses_stay_away_is_out_and_can_join_through_the_member_that_denied_them`, `a_user_is_out_whose_lost_resident_lived_long_enough_to_give_us_the_state`
and `in_a_closed_room_the_witnesses_are_awaited_for_much_longer`.

**The cost.** If nobody else answers for that long, beginning before the join is confirmed, one member's denial has our users leave. A restart begins the wait again.

**A hole in it.** Any denial kept a join unconfirmed. So a member that had denied ours from the start could have our users leave whenever the witnesses were away for half an hour, even after months.
Now only a witness's denial does. The others are still asked, and handed the join (the story `a_member_that_always_denied_cannot_make_a_settled_user_leave`). The price is that a user stays joined only at home
if a resident confirms their join for an hour, passes its parents to nobody, and is then lost. That was already so if nobody denied the join.

**Its messages.** A Wade member is handed the join and the messages under it, and shows those once nobody can tell their state. But if their sender had joined afresh by then, they were too late for a timeline,
and nothing else is shown without a state. Now they go into `/messages`, if the current state allows them (`a_message_is_shown_once_though_its_senders_join_was_lost_and_made_again`).

**What is left.** A plain server never gets them. And among real servers of which only those two lived, the member took 13 minutes to give up on the state and show the message.

**With Synapse.** A model played four variants. In each, what was said after the new join came within a second. The earlier message came in only one.
Synapse asks us for the state before the join's parent, and we deny knowing it. Under partial state nobody knows it, which is limit 1 (`a_message_reaches_synapse_though_its_join_was_lost`).
Under full state, the state before a sole parent that is a message is the one before our join, so we tell it (`the_state_before_a_joins_sole_parent_is_told_if_that_changes_no_state`). Synapse also needs the parent itself, so that helps only if we hold it.

**Fewer joins are lost.** When the resident falls silent we push our join ourselves. Now the parents that the resident made go ahead of it, since it may have told nobody else (`a_join_whose_resident_is_silent_is_pushed_behind_its_parent`).
Other servers push their own, and twenty parents for each of 2,400 peers would be too many.

At first we did so under full state too, and `a_server_that_joined_later_shows_what_the_resident_left_out_if_nobody_else_can` failed. The later server took the pushed parent for news, got the state there from us, and then confirmed
the resident's lie to us. So the parents are pushed only under partial state, when we tell no states. Under full state a peer that lacks one can ask us for it.

## What failed

To keep the user in, we tried to give the denying member a further join on its own heads, and to use
nothing of its answer. Both then had the user in, with equal states, and messages were shown both ways. But all that we send still descends from the first join, and nobody may take
our word for the state there. So a later change of name had not counted at that member after 75 s, nor a leave after two minutes, and the user was then joined only in the room.

We did not build a new participation that begins at that further join with our own state. That state has whatever changed in the lost events, and the member's has not, so the two would
differ for good. And the member would choose the parents of all that we send, which is [how one silenced us](another-users-resident-silenced-us.md).
