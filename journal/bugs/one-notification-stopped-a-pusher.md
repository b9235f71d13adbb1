# One notification stopped a pusher

**How it showed.** A gateway answered one odd message with 502 every time. The phone then heard of nothing more, in any room, until its user read that message. Anybody in the room could send one.

**The cause.** Notifications went strictly in order, and only 400 and 413 were taken to be about the notification.

**The fix.** After two errors in a row, later notifications are tried too. If the gateway takes one, those that it has just failed on go to the end of the queue.
One that fails in five attempts in which another is taken is passed over, with a warning. At first one such attempt was enough, and a gateway that failed on every other request lost notifications.

**The tests.** `a_notification_that_the_gateway_always_fails_on_holds_up_no_other`, `a_notification_that_the_gateway_fails_on_for_a_while_is_not_given_up_because_it_takes_another`.

**The cost.** A gateway that answers with errors gets up to nine requests a minute for each pusher, and the next five notifications can each wait for that minute. A restart meanwhile pushes again those of them that are unread.
One that comes back in the middle of an attempt gets one notification out of order.
