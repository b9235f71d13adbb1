# Two invites that crossed outlasted a ban

**Found by** a model testing the fixes of invites.

**How it showed.** Two servers invited a user during a partition, and one banned them. The user's sync kept the other invite.

**The cause.** From outside, an invite ended only by an event that cited it.

**The fix.** A ban that the inviter's server passes on also ends it if it is at least as deep, since it is then no ancestor, and a ban wins a race with an invite.

**The test.** `a_ban_ends_two_invites_that_crossed`.
