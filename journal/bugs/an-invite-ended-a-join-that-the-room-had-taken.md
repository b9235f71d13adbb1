# An invite ended a join that the room had taken

**How it showed.** In the simulator a user's server crashed after sending her join, just as a second invite came. The room counted her in for good. She was shown the
invite, and her server answered every reminder with "the room counts in a user who has left it".

**The cause.** An unfinished join was given up if the user's membership had changed in any way since it began. But an invite says nothing against a join. It can cross one,
and anybody can send one.

**The fix.** An invite ends an unfinished join only if an exit may lie between the two. Otherwise the attempts go on. A resident
[gains nothing by that](a-refused-join-put-its-user-in-later.md): they end after about an hour, as they do without an invite.

**The tests.** `an_invite_that_crosses_an_unanswered_join_does_not_end_it`, `an_invite_does_not_revive_an_unanswered_join_that_a_rejection_has_ended`.

**The cost.** A user who is kicked and invited again before we have heard of their join is joined without being asked a second time.
We do not record when a user last left a room that we know, so for one who ever has, an invite ends the join as before. That room's own events then settle it.
