# A clock that jumped ahead expired history

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** With the date a year ahead, a message of three seconds expired.

**The cause.** Ages were differences of the system's date.

**The fix.** They are counted on the monotonic clock, and across a restart by the machine's uptime. Time across a reboot is not counted, since only the date could tell it. An idle server now commits the count at each step.

**Test.** The story `a_clock_that_jumps_ahead_expires_nothing`.

**Later: the time across a reboot.** It now counts if the kernel called the clock synchronized both before and after. We rejected systemd's file `/run/systemd/timesync/synchronized`, which chrony and ntpd do not write.
Only `adjtimex` tells, which costs one `unsafe` call, and `ProtectClock` in the unit: that forbids reading too. The server has no capability to set the clock either way.
Asking once at the start would nearly never help, since a server starts before NTP has answered. So the time is added at the first step that finds the clock synchronized, and what was saved since the start is dated later by as much.
