# Muted messages crowd out a push (open)

**Found by** a model testing the fixes of bridges and pushes.

**How it showed.** During a gateway's outage came a wanted message, a mute, 40 messages and an unmute. Nothing was pushed afterwards.

**The cause.** `Pending::add_events` takes a room's newest notifications before it applies the earlier rules.

**The fix.** None yet, for lack of time.

**The test.** `muted_messages_crowd_out_no_push_after_an_outage` is expected to fail.
