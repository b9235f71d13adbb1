# Reasons and names reached the wrong readers

**Found by** a model testing clients and bridges.

**How it showed.** A banned user read later reasons, and a newcomer an erased user's name.

**The cause.** Redactions inside events, and profiles in a search, passed no test of the reader.

**The fix.** They do now. Lists of state still lack that test.

**The test.** `a_banned_user_cannot_read_the_reasons_of_later_redactions`, `an_erased_users_name_and_reasons_reach_no_newcomer`.
