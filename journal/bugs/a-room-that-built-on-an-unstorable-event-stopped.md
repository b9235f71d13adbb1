# A room that had built on an unstorable event stopped for us

**How it showed.** A member's profile had `"org.matrix.labels": 5`, and the room's other servers had accepted it, as all do but Synapse.
No later change of state counted on our server.

**The cause.** We [dropped such an event](one-event-cut-every-synapse-off.md) also when we had fetched it for others that waited for
it, and every state that listed it was then unusable.

**The fix.** One that we have asked for is taken in its redacted form, which Synapse can store and which keeps the state right. If
redaction does not remove the flaw, the room goes on without it, as without an event that no key verifies.

**The tests.** `an_unstorable_event_that_others_have_built_on_is_taken_in_its_redacted_form`,
`the_room_goes_on_without_a_cited_one_that_redaction_does_not_mend`, and against real Synapse
`no_event_that_a_member_pushes_to_us_cuts_synapse_off`.

**The cost.** Our users do not see its content. A change of state that redaction does not mend, which only a server can craft, does
not count here, though it may on other servers.
