# An echoed `txn_id` cut a client off from room keys

**Found by** a tester.

**How it showed.** matrix-sdk 0.14 and 0.16 got no to-device message, change of devices or state after their first answer of sliding sync.

**The cause.** In the first proposal for sliding sync, an answer that repeats the `txn_id` says that the server keeps the request's parameters. Those versions then stop sending them. We repeated it and kept nothing. 0.18, which our tests use, has dropped that.

**The fix.** The field is neither read nor given, as in Synapse.

**The test.** `an_answer_does_not_promise_to_keep_the_requests_parameters`.

**Cost.** None.
