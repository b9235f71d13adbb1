# `prev_batch` led to events that the timeline had

**How it showed.** When a state event lost in resolution, a client without `state_after` that filled the gap got the timeline's earlier events again. A bot acted twice.

**The cause.** The loser was left out, and `prev_batch` put after it, while the events before it were kept.

**The fix.** `prev_batch` always comes before the timeline's first event.

**The test.** `state_events_that_lose_keep_nothing_else_from_a_client`, which had demanded the old token.

**The cost.** Filling that gap no longer finds a loser that follows the timeline's first event. Clients take no state from there anyway.
