# Searches slept on after the room had caught up

**How it showed.** In the lab's `away-among-plain-peers`, the server that had been away fetched 35,000 events in a minute, and the last few thousand in a trickle.
It lacked 4,000 events while it had a handful of requests open, and after four minutes its gap was still open. A scroll ends at an open gap, so the audit found hardly any message shown.

**The cause.** A search gives a slow room three times as long as it has been taking over an answer, since the event may be in its queue. That time was fixed when the wait began.
After an outage over 10,000 answers queue up, and each takes most of a minute. The searches that began then slept for minutes after the queue had emptied.

**The fix.** That time is now only the most that a search waits. It looks again every five seconds, and goes on waiting only while the room has answers to take and is still as slow.

**The test.** `a_wait_for_a_slow_room_ends_when_its_queue_is_empty_or_fast_again`, and that scenario with seed 9812.

**The cost.** A room that is slow for some other reason than answers, and is not [behind](../falling-behind.md), may ask for a parent that is in its queue of pushed events.
