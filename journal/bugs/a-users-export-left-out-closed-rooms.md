# A user's export left out closed rooms

**Found by** a tester, as a lead.

**How it showed.** The export ended without an error, and lacked what the user had said in a room that an old copy had brought back closed.

**The cause.** A closed room is not loaded, and its memberships are put aside.

**The fix.** The export fails while any room is closed, and names it.

**The test.** `a_users_export_is_refused_while_a_closed_room_may_have_their_events`.

**The cost.** The operator must erase or open such a room first.
