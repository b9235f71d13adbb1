# A visit by single sign-on outlasted a new password

**Found by** a model testing clients and connectors.

**How it showed.** A consent page that had been opened by single sign-on still gave access after the password was reset.

**The cause.** Only a login by password noted which password the account had.

**The fix.** Every login notes it, or that there was none.

**The test.** `a_new_password_ends_a_visit_that_began_with_single_sign_on`.
