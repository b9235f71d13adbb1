# A quick refusal of a certificate named no host

**How it showed.** `a_server_that_the_authority_cannot_reach_says_so_and_tries_again_on_sighup` failed once on a fast machine. The server had logged that a challenge failed, but not for which of its names.

**The cause.** An ACME authority checks a challenge while it answers our request to do so. If the check has failed by then, that answer carries the error, and we passed it on as it was.
Only an error that came later, while we polled the order, was looked up and given its name.

**The fix.** Whichever step fails, we ask the authority which name it could not confirm.

**The test.** `a_failed_challenge_is_reported_with_its_name_however_soon_it_fails` has a scripted authority that fails at either moment. The test against Pebble is unchanged.

**The cost.** Up to two more requests for each name after such a failure.
