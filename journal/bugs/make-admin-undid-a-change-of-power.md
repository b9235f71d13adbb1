# After a restart, making an admin undid a change of power

**Found by** a model that looked elsewhere for [the same mistake](moderation-searched-an-old-copy.md).

**How it showed.** A moderator changed the power levels while our server was down. `wade rooms make-admin` then put the old levels back.

**Cause.** It read the levels at once, and only its send waited for the room to catch up.

**Fix.** Every admin request that names a room first waits for the check that follows a start. This one is refused while the room knows that it is behind.

**Test.** `make_admin_after_a_restart_undoes_no_change_of_power`.
