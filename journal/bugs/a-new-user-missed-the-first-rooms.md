# A new user missed the first rooms

- **Found by** a model searching the code for errors that are only logged.
- **How it showed.** A user who registered just before a restart, or while a room's server was down, was never joined to `join_rooms`.
- **Cause.** The joins lived only in memory, and were tried once.
- **Fix.** They are noted with the account, and tried until each has worked or been refused.
- **Test.** `a_new_user_is_joined_to_the_first_rooms_despite_a_crash_but_not_to_one_that_they_have_left`.
