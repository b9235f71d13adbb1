# A join in doubt was asked about ever more rarely

**Found by** a test that failed on a loaded machine.

**How it showed.** A user whose join the room had set aside stayed joined at home for minutes after all peers had said so.

**The cause.** The pause between rounds doubled while peers abstained, and went on doubling if the first denial came late. A denial needs a second round.

**The fix.** The short pause holds while nobody confirms the join, and counts its time from the first denial.

**The test.** `a_user_whose_join_was_set_aside_joins_again_though_the_others_fail_at_first_to_say_so`.
