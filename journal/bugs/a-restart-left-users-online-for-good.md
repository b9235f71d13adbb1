# A restart left users online for good

**Found by** a model testing clients.

**How it showed.** A running client went on showing as online a user who had not come back after a restart.

**The cause.** A sync gives only the users who are in memory, which a restart emptied.

**The fix.** Who has had any presence is saved, and the start shows them as offline. That costs a commit for each new user, and one every ten seconds while presence changes.

**The test.** `a_restart_leaves_nobody_online_for_good`.
