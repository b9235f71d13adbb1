# A clock that jumped ahead expired history

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** With the date a year ahead, a message of three seconds expired.

**The cause.** Ages were differences of the system's date.

**The fix.** They are counted on the monotonic clock, and across a restart by the machine's uptime. Time across a reboot is not counted, since only the date could tell it. An idle server now commits the count at each step.

**Test.** The story `a_clock_that_jumps_ahead_expires_nothing`.
