# A pull that failed froze the state after a long gap

**Found by** a review, and shown by a tester.

**How it showed.** A proxy failed only the request for missed events. The present was shown, and a ban was lacking for all 75 s that were watched. The pull was asked for 77 times, and `/get_missing_events` never.

**The cause.** While the present is read, no parent is sought, and the reading repeated its pull for ever. It also took a pull whose pages brought nothing for being level.

**The fix.** A witness is left, with a warning, after three pulls in a row that fail or bring nothing. With no witness left the reading ends, and none begins for a minute.

**Test.** `a_pull_that_fails_leaves_the_gap_to_the_standard_routes`.

**Cost.** A witness that is down for 3 s ends the reading. The gap is then sought from its far end too, which is slower than a pull.

A comparison also ended at a failed pull, before it had fetched the heads. It now goes on to the standard requests (`a_gap_is_filled_by_the_standard_requests_if_it_cannot_be_pulled`).
