# A nickname hid a user from the directory

**Found by** a model testing clients.

**How it showed.** A user with a nickname in the shared room was listed under their profile's name, and not found by it.

**The cause.** The search matched member events, and showed profiles.

**The fix.** A member also matches by their profile, if they are our user.

**The test.** `a_user_with_a_nickname_is_found_by_the_name_that_they_are_listed_under`.

**The cost.** Each search reads all our users' display names, in one query.
