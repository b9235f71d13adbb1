# A deactivated user could be invited, for good

**Found by** a tester.

**How it showed.** The room listed a closed account as invited, and nobody could answer.

**The cause.** Deactivation rejected the invites that stood, and nothing refused later ones.

**The fix.** The one check of local and remote invites refuses it with 403.

**The test.** `a_deactivated_user_cannot_be_invited_from_here_or_elsewhere`.

**Cost.** An inviter learns that the account is closed.
