# A bad item holds up others after an outage

**Found by** a model testing the clients' fixes.

**How it showed.** A bridge always failed on one message, and on the next three during a short outage. Those did not come for minutes.

**The cause.** `Feed::follow` retried only the first suspect soon. The others waited in proportion to their number and to the time that the first took, up to an hour.

**The fix.** The second is tried with the first, for at most a tenth of the time. An outage that begins with two bad items still ends late.

**The cost.** A bridge that comes back between those two requests gets the second first.

**The test.** `a_bad_item_holds_up_nothing_after_a_bridges_outage`. `two_bad_items_hold_up_nothing_after_a_bridges_outage` is expected to fail.
