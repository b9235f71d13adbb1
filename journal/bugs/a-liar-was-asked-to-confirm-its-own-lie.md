# A liar was asked to confirm its own lie about a message

**Found by** the simulator, in seed 55000971.

**How it showed.** A newcomer that scrolled back soon after its join was never shown some honest messages.

**The cause.** The resident had left their sender out of the state at the join, so our estimate forbade them. A witness is then asked for the true state, and the first witness was that resident. Its answer was final.

**The fix.** The sources of unchecked states are asked last.

**The test.** `the_source_of_an_unchecked_state_is_the_last_to_be_asked_about_a_message_that_this_forbids`.

**What is left.** If no other witness can tell, the lie stands.
