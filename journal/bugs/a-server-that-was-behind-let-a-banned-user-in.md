# A server that was behind let a banned user in

**Found by** a model testing joins under faults.

**How it showed.** Right after a restore, a resident let in a user who had been banned since the backup, and she read the history. Right after a restart, one vouched for a user whom the space had banned meanwhile, and she stayed.

**The cause.** Only our own users waited for a room to catch up. `send_join` and `send_knock` did not, and nothing waited for the rooms that give access to a restricted one.

**The fix.** All three wait, for up to 5 s after a loss, and then send the applicant to another resident. A server that is in the room still gets a template, and a member may join again, since two servers that have both lost their disks need each other. So a restored server that no peer answers lets nobody in until its operator acts.

**The test.** `a_restored_server_lets_no_banned_user_in` and `a_restarted_server_vouches_for_nobody_whom_the_space_has_banned`.
