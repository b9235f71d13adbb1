# A slow delegate held up other rooms

**Found by** a review.

**How it showed.** While a delegate in one room said that it was still at work, a peer that a delegate had missed in any other room got its event only after up to 48 s.

**The cause.** Consignments must set out and be reported in the order of their room's outbox. The driver kept one such order for all rooms.

**The fix.** Each room has its own. The chain of places that kept the order was written twice, and is now `outbound/order.rs`.

**The test.** `a_delegate_that_is_slow_in_one_room_holds_up_nothing_in_another`.

**The cost.** Two words of memory for each room that uses delegates.
