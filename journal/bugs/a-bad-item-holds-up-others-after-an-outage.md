# A bad item holds up others after an outage

**Found by** a model testing the clients' fixes.

**How it showed.** A bridge always failed on one message, and on the next three during a short outage. Those did not come for minutes.

**The cause.** `Feed::follow` retries only the first suspect soon. The others wait in proportion to their number and to the time that the first took, up to an hour.

**Not fixed.**

**The test.** `a_bad_item_holds_up_nothing_after_a_bridges_outage` is expected to fail.
