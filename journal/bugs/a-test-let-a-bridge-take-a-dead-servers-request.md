# A test let a bridge take a dead server's request

**Found by** CI.

**How it showed.** On a busy machine, `events_on_which_a_bridge_always_has_an_internal_error_hold_up_no_other` got its two bad events in the wrong order.

**The cause.** The test kills the server while that tries both once more, and then mends the bridge. A request for the second could still lie in the socket, and the mended bridge took it.
Under load, 29 runs of 96 left some request there. That is [a bridge that recovers just as a later event is tried](an-event-overtook-others-during-a-retry.md).
No sender can avoid it: one that never tried the second while the first fails would let one event stop the bridge.

**The fix.** The bridge gives the next process another token, and refuses the old one. The moment of the kill and the assertion are the same.
