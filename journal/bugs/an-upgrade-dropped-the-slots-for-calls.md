# An upgrade dropped the slots for calls

**Found by** a model reading the specification.

**How it showed.** The new room had no `m.rtc.slot`, which ordinary members need for a call and cannot send.

**The cause.** It was not among the state that is copied.

**The fix.** It is, under its unstable name too.

**The test.** `an_upgrade_takes_along_the_settings_the_bans_and_the_ways_in`.
