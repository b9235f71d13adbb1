# A made-up past kept the true room out

**How it showed.** A user joined a private room on a made-up state, which had a false create event or an ACL. Another user could then not be invited to the
true room, or could not join it. And where a true join did succeed, its resident could not strike out what the first one had forged.

**The cause.** A later join can [overturn a false one](a-false-join-ahead-of-a-true-one.md), but the false state decided what we would listen to.

**The fix.**

- While our join rests on unproven events of a server whose keys we know, the ACL stops neither an invite nor the answer to a join. Such an answer
  must then overturn our join, or it is refused.
- An unproven create event falls to a proven one. At a first join with an unproven create event we ask the
  server in the room's ID for a template of that version alone, and give up if it knows another.

**The tests.** `the_acl_of_a_made_up_state_does_not_keep_the_true_room_out`, `a_true_join_overturns_a_false_create_event`,
`a_false_create_event_of_another_room_version_is_refused_on_the_creators_word`.

**The cost.** If a room's founder has lost its key, a server that the ACL denies can still send our users invites, and a first join takes up to 2 s more.

**What is left.** A later resident strikes out nothing unless it overturns our join. Making it a witness [let any member take a room over](an-invite-made-a-member-a-witness.md).
