# An invite vanished while its Synapse had partial state

**Found by** a tester.

**How it showed.** The inviter's Synapse had rejoined the room. We asked about the invite, were refused, and dropped it, though the room kept it.

**The cause.** Partial state lacks our user, so Synapse refuses a leave with 403. Our check that it hears us asks for a join in version 1, and Synapse finds fault with the version before it looks at its state.

**The fix.** After a refusal it is first asked for a join in real versions. A partial Synapse answers that with 404, and then has no say. Its error code for partial state would be more exact, but that is unstable and only Synapse has it.

**The test.** `the_refusal_of_a_server_with_partial_state_ends_no_invite`.

**Cost.** One more request after a refusal. A Synapse that has left the room answers 404 too, so it can no longer end an invite that failed. The user can still reject that.
