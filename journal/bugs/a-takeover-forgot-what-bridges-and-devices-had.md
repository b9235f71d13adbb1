# A restore after a takeover repeated what bridges and devices had had

**Found by** a tester.

**How it showed.** On PostgreSQL, an acknowledged to-device message and five bridged events came again, though the ledger was that of the last active process.

**The cause.** A process that takes over fills its ledger from the database, which kept neither.

**The fix.** On PostgreSQL it keeps each device's last acknowledgement, and the notes of what bridges took in the last 600,000 commits.

**The test.** `a_restore_after_a_takeover_repeats_nothing_that_a_bridge_or_a_device_had_before_it`.

**The cost.** On PostgreSQL an acknowledgement has one more statement in its commit, and a bridge's transaction one more commit. That is counted and not timed. SQLite writes nothing more.
