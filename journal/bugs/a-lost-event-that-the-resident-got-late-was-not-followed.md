# A lost event that the resident got late was not followed

**Found by** a model reading `cf1d64bc`.

**How it showed.** After an empty disk, a user's message did not descend from their last, though a peer had shown it.

**The cause.** To save seconds, we recovered no event that the resident held, trusting that its heads led there. It may have got the event after it named those.

**The fix.** Only an event that our join descends from is left alone. In a busy room that can take too long to show, and the first send then waits for the recovery.

**The test.** The story `a_message_follows_a_lost_one_that_the_resident_got_late`.
