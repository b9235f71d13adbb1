# Muted messages crowded out a push

**Found by** a model testing the fixes of bridges and pushes.

**How it showed.** During a gateway's outage came a wanted message, a mute, 40 messages and an unmute. Nothing was pushed afterwards.

**The cause.** `Pending::add_events` took a room's newest notifications before it applied the earlier rules, and before it left out those that a gap notice merely covers again.

**The fix.** The bound counts only what will be pushed.

**The test.** `muted_messages_crowd_out_no_push_after_an_outage`.
