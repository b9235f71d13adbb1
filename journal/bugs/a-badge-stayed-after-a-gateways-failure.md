# A badge stayed after a gateway's failure

**Found by** a model testing other servers' bug reports.

**How it showed.** The phone's badge stayed at 1 after the room had been read.

**The cause.** The count was compared with that of the last round that wholly succeeded, which a restart forgot.

**The fix.** A pusher saves the highest number that the phone may be showing, and corrects it.

**The test.** `a_badge_is_cleared_despite_a_gateways_hiccup`, `a_badge_is_cleared_despite_an_outage_and_a_crash`.
