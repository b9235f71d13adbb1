# A count of differences overflowed

**Found by** the simulator, in seed 55100186 with `--twists invented-parents,join-rules,quarrel`.

**How it showed.** A cross-check panicked in a build with overflow checks. Any other build would log a false warning.

**The cause.** The slots that a witness corrects were subtracted from those in which it differs, but there can be more of them.

**The fix.** The count ends at zero. Only that seed has shown it, and there is no other test.
