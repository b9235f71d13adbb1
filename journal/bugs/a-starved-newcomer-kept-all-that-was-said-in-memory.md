# A starved newcomer kept all that was said in memory

**Found by** a review, and shown with the scenario `starved-newcomer`.

**How it showed.** With a fifth of a core, its pending events grew as fast as the room spoke, to 12,400, and stayed there for 90 s.

**The cause.** Nothing asked how many events were waiting already. A newcomer took whatever was within a thousand generations of its heads.
If the heads stood still, the spool's feeder gave any room the rest too, at up to 1,024 a second.

**The fix.** A room that is short of time has [one window](../the-writer-pulls.md) of 2,000 pending events.

**The test.** `a_short_room_takes_one_window_of_what_must_wait_and_the_rest_once_its_parent_comes`.

**The cost.** Such a room no longer shows new messages past those that wait, so its users read older ones until it has time again.
