# A crash left a deactivated account's sessions working

**How it showed.** After a crash during a deactivation the account could not log in, and its old tokens still created rooms.
A change of password could leave a thief's session in the same way.

**The cause.** The account's change and the removal of its devices were two commits.

**The fix.** They are one. The devices are looked at once more afterwards, for a login that came just before.

**The test.** `an_account_is_not_changed_without_the_end_of_its_sessions`.

**The cost.** None.
