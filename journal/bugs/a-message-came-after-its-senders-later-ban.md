# A message came after its sender's later ban

**How it showed.** A user who had left was shown their ban. They were unbanned, declined an invite, and joined again. Their timeline then had the moderator's earlier messages, which had crossed their leave.

**The cause.** A returning user's timeline is cut at the last leave or ban that they were shown. We looked only at the newest, which was the declining. That had gone through another server and was in no timeline, so nothing was cut.

**The fix.** We take the newest of them that is in a timeline. We look back over 16 member events. If there is none among so many, the timeline is cut at the client's token.

**The tests.** `a_message_from_before_a_ban_is_in_no_timeline_once_the_ban_has_been_shown` and `a_message_from_before_a_shown_ban_is_in_no_timeline_however_many_invites_are_declined_since`.

**The cost.** Such a timeline is `limited`.
