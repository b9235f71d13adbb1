# A room that a restore had lost gave false refusals

**Found by** a tester.

**How it showed.** Typing and receipts got 403, and events and reports 404, where other routes gave 503.

**The cause.** They looked the room up without `check_not_lost`.

**The fix.** They call it.

**The tests.** `a_lost_join_is_answered_with_503_until_a_peer_has_said_whether_it_counts`.

**The cost.** None.
