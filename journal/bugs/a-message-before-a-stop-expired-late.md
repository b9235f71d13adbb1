# A message from just before a stop expired late

**Found by** a model testing the operator's tools.

**How it showed.** It outlived its age by the whole downtime.

**The cause.** The time was noted only at each step of expiry.

**The fix.** A stop notes it too, and waits up to a second for that.

**Test.** `a_message_from_just_before_a_stop_expires_on_time`.

**What is left.** After a crash, the messages of the last step are still dated after the next start.
