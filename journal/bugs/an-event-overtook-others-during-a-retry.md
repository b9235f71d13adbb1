# An event overtook others during a retry

**Found by** a model testing the fixes of bridges and pushes.

**How it showed.** A bridge that was slow to fail came back while the fifth of eight events was being tried again. It got that one first.

**The cause.** All waiting events were tried every ten seconds, in case the first was to blame. So much of an outage was spent on later events.

**The fix.** Only [the first two](a-bad-item-holds-up-others-after-an-outage.md) are tried that often. The others are tried after a ping, or after a pause of a hundred times what that would take, or after an hour.
A later event must be tried at some time, each new one when it comes, since until then an outage looks like a bad first event. A bridge that returns during that request still gets it first.

**The test.** `an_outage_that_ends_during_a_retry_ends_in_order`. `an_outage_that_ends_just_as_a_later_event_is_tried_ends_in_order` tests the limit that is left.
