# A change that lost was in no timeline and no gap

**Found by** a review, and shown by a tester.

**How it showed.** Two topics crossed. A client without `state_after` synced once after both, and neither its timeline nor its gap had the loser.

**The cause.** Losers are left out, since such a client takes the timeline's last word for the state. A gap lies only before a timeline.

**The fix.** The loser goes just before the winner, if the timeline has that and the loser's parents precede it. Otherwise it is still left out: [cutting there](../one-writer-and-sync.md) cost such clients 15% of a deep fork's events.

**Test.** `a_state_event_that_loses_comes_before_its_winner_if_one_timeline_has_both`.

**Cost.** That timeline differs from `/messages` in the order of events that do not descend from each other.
