# Making an admin gave power although it failed

**Found by** a model testing the operator's tools.

**How it showed.** `wade rooms make-admin` failed for a banned user, who then equalled the strongest member. Before room version 12 nobody could unban or demote them.

**Cause.** It sent the levels before the invite.

**Fix.** It checks that the levels would be allowed, invites, and sends the levels last. If that step fails, the error says that the invite stands. A deactivated account is refused.
Levels that were sent cannot be taken back.

**Test.** `a_user_who_cannot_be_invited_is_given_no_power`.
