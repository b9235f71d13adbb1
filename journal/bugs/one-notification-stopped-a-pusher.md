# One notification stopped a pusher

**How it showed.** A gateway answered one odd message with 502 every time. The phone then heard of nothing more, in any room, until its user read that message. Anybody in the room could send one.

**The cause.** Notifications went strictly in order, and only 400 and 413 were taken to be about the notification.

**The fix.** After two errors in a row, later notifications are tried too. If the gateway takes one, those that it has just failed on get one more try, and are then passed over, with a warning.

**The test.** `a_notification_that_the_gateway_always_fails_on_holds_up_no_other`.

**The cost.** A gateway that answers with errors gets up to nine requests a minute for each pusher, and the next notification can wait for that minute.
One that comes back in the middle of an attempt gets one notification out of order.
