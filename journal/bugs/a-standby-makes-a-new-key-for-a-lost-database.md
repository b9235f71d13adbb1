# A standby made a new key for a lost database

**Found by** a model testing the operator's tools.

**How it showed.** The true key was ignored and never published again.

**The cause.** Only a process that had been active had a copy.

**The fix.** A standby copies it too.

**Test.** The story `a_standby_keeps_the_key_of_a_lost_database`.
