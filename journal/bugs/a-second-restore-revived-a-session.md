# A second restore revived a session

**Found by** a model testing the operator's fixes.

**How it showed.** After an earlier backup was restored, a password was reset. A later backup was then restored, and a thief's token from it worked.

**The cause.** A logout of all devices was noted as one logout for each device that the database had just then.

**The fix.** It has an entry of its own, which ends every session that began before it, except the one that it spared.

**The test.** The story `a_second_restore_revives_no_session_from_before_a_new_password`.
