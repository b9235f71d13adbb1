# A failing pull froze the state

**Found by** a review, and shown by a tester.

**How it showed.** Behind a proxy that failed only the pull, a server showed the present and lacked a ban for as long as it was watched.

**Cause.** The reading retried the pull for ever, and no parent is sought during a reading. A comparison also ended at a failed pull, before it had fetched the heads.

**Fix.** A reading ends after 10 s of failed pulls, and a comparison goes on to the standard requests.

**Test.** `a_gap_is_filled_by_the_standard_requests_if_it_cannot_be_pulled`.

**Cost.** The gap is then walked from its far end, which costs about ten times as much.
