# A long poll forgot what it had passed over

**Found by** a tester.

**How it showed.** With no fault, a client of sliding sync never got a room's messages, state, receipts or tags. The room had changed outside the window, and slid into it during the same poll. Classic sync lost a receipt when a lazy client turned eager.

**The cause.** A poll that finds nothing to say looks again. One cursor said both what to wait for and what had changed, and it moved on after each look. The answer is made against the request's token, so the next look took the room for unchanged.

**The fix.** `Poll` keeps both cursors itself, and no caller can move either. Each snapshot has all that changed since the token, so an answer depends only on the token and the present.

**The test.** `a_room_that_changes_outside_the_window_and_slides_in_during_one_poll_loses_nothing` and `a_receipt_in_a_room_that_was_just_closed_comes_when_the_room_slides_in`.

**Cost.** Each look in vain visits all the rooms that have changed since the token, and not only since the last look. That takes a filter which hides all their news, and ends with the poll. It was not timed.
