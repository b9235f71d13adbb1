# A returning invite passed the rate

**Found by** the model that let invites return.

**How it showed.** A server could end an invite and push it again without end, and the user was told each time.

**The cause.** Only invites in a room that we are in were held to the rate, and one with a known ID always passed.

**The fix.** All invites pass the same guard, and each return counts. One that is over the rate is shown later.

**The test.** `an_invite_that_keeps_coming_back_is_held_to_the_rate_and_is_not_lost`.
