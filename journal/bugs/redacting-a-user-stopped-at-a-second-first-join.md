# Redacting a user stopped at a second first join

**Found by** a model testing moderation.

**How it showed.** After a join that did not cite the earlier one, `wade users redact` found no message.

**The cause.** The search ended at a join that looked like the first, which its sender decides.

**The fix.** It goes on to its limit or to the oldest row, so it may read the whole room.

**Test.** `redacting_a_user_goes_past_a_second_first_join`.
