# A client with an echo kept the topic that lost

**Found by** a tester of [the fix that caused it](a-change-that-lost-was-in-no-timeline-and-no-gap.md).

**How it showed.** One timeline had the device's own message, a late one, and two crossing topics. The loser came last, so the client kept it.

**The cause.** Putting the late message in sorted the whole timeline by rows, which undid the loser's move.

**The fix.** The late messages are merged in, and the other entries keep their order.

**Test.** `a_late_message_among_the_devices_own_leaves_a_loser_before_its_winner`.

**Cost.** None.
