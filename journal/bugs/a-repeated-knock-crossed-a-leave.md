# A repeated knock that crossed a leave stood unseen

**Found by** a model testing knocks. The crossing of a refusal was found by reading.

**How it showed.** The room had the knock, and its user was shown as having left.

**The cause.** The knock was sent on a template from before the leave, and won in resolution. We recorded it only if nothing had been recorded meanwhile.

**The fix.** If the user's membership has changed while the template was on its way, the knock is not sent, and gets 403. If the leave crosses it after that, we record the knock where resolution takes it: over a kick, and over the user's own earlier leave.

**The tests.** `a_repeated_knock_that_crosses_a_leave_is_shown_as_the_room_has_it` and `a_repeated_knock_that_crosses_a_refusal_is_shown_as_the_room_has_it`.
