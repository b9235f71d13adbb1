# Registering in two steps made an account with a random name and no password

**How it showed.** Element for Android sends the name and password first, and then only `auth`. Its user could never log in again.

**Cause.** A session kept nothing, and a missing name was invented.

**Fix.** A session keeps its request in memory for half an hour, within 4 MiB for all. A request whose session is not known is refused
unless it has both a name and a password.

**Test.** `a_registration_in_two_steps_makes_the_account_that_the_first_named`

**Cost.** After a restart between the steps, such a client must start again.
