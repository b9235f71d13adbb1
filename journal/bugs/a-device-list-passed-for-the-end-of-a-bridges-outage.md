# A device list passed for the end of a bridge's outage

**Found by** a model testing the fixes of bridges and pushes.

**How it showed.** A bridge failed on all events, and somebody joined an encrypted room. When the bridge was back, the outage's messages waited for the hourly retry.

**The cause.** It took the newcomer's device list, which had come with the fix for returning users. Any item that it took had the waiting ones blamed.

**The fix.** Only an event that it takes does.
One item can [still overtake the others](an-event-overtook-others-during-a-retry.md). To tell a bad first item from an outage a later one must be tried, and the bridge may come back just then.

**The test.** `a_join_during_a_bridges_outage_keeps_back_no_message`.
