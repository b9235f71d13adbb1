# A bridge logged in as an admin

- **Found by** a model reading the documented limits.
- **How it showed.** A bridge whose namespace had an admin could open a session with that admin's rights, which outlasted the bridge.
- **Cause.** Nothing recorded who had opened a session.
- **Fix.** That is saved. The admin API refuses such a session, and a start ends it if its bridge is gone or no longer has the user.
- **Test.** `a_session_that_a_bridge_opens_is_no_admins_and_ends_with_the_bridge`.
- **What is left.** Sessions from earlier versions cannot be told from others.
