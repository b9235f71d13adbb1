# A made-up invite opened a private room's summary

**Found by** a tester.

**How it showed.** Bob was invited to a private space on another server. Eve, of his server, had her own server send her an invite for that ID. She was then given its name, topic and children.

**The cause.** The space's server answers us for Bob's sake, and any invite entitled a user to any answer.

**The fix.** A summary remembers who told it. An invite that only its sender's server vouches for entitles its user to what that server says, or one that cites the invite in a template for a leave. That holds for the summaries in a parent space's answer too.
At first only the inviter's word counted. A tester then lost the preview as soon as the inviter left.

**The test.** `an_invitee_keeps_the_preview_when_the_inviters_server_has_gone` and `a_made_up_invite_opens_nothing_that_another_users_true_one_has_opened`.

**Cost.** One more request, if a server other than the inviter's gives the summary.
