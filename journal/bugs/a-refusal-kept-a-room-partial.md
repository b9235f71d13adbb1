# A refusal kept a room partial

**How it showed.** Our user's join lost to a join rule during the resync, and an old event was pushed to us. Every peer refused us the
state before it with 403, so the room never turned full and we never learned that we were out.

**The cause.** Only a 404 counted as a denial, and only denials set a boundary event aside.

**The fix.** A 403 is a denial. Once the first state is known, five minutes of any failures set an event aside too.

**The test.** `a_later_boundary_event_is_set_aside_in_the_end_whatever_the_failures_are`.

**The cost.** After five minutes without a network, the events behind a boundary event are pending again until its state comes.
