# A first message waited for an old back-off

**How it showed.** We owed a plain server something while it was down. It came back and took our user's join, and their first message
still waited for the end of its rest, which can be an hour.

**The cause.** Only a request from the peer ended its rest. Its answers did not.

**The fix.** Any request of ours that it grants, other than a transaction, counts as a sign of life too.

**The test.** `a_peer_that_has_just_granted_a_request_is_tried_again_at_once`.

**The cost.** A peer that grants requests and fails every transaction is tried once more after each, at most twice a second.
