# One event cut every Synapse off from a room

**How it showed.** After a member event with `"org.matrix.labels": 5`, or one padded to the size limit, no later message of ours
arrived on any Synapse, though it answered 200.

**The cause.** We accepted and built on events that Synapse cannot store, and it then fails on all that descends from them.

**The fix.** [storable.rs](../../crates/wade-graph/src/event/storable.rs) lists what it fails on, and the verifier drops such a copy on
every route but those that bring the room's past: the state at our join, and history. What is stored is read as before.
One that [others have built on](a-room-that-built-on-an-unstorable-event-stopped.md) is redacted.

- Synapse adds 14 bytes before it measures an event, and 77 if it replaces state. We cannot know the latter on receipt, and it
  cannot be a verdict, since a relay can pad the signatures. So a state event between the two sizes is taken in its redacted form.
- What in `signatures` is no signature is removed, since anybody can add it.
- We sign nothing within 512 bytes of the limit, and only labels that are different strings.
- The list cannot be complete. So repair warns when a plain peer still lacks what it has acknowledged, and lacks later events too.

**The tests.** `a_peers_event_that_synapse_cannot_store_is_dropped_or_mended`, `we_sign_no_event_that_synapse_cannot_store`, and against
real Synapse `no_event_that_a_member_pushes_to_us_cuts_synapse_off`.

**The cost.** A client's event may have 65,024 bytes, where it was 65,536. A first state event within 77 bytes of the limit loses its
content here, and keeps it on Synapse. A room that already has such an event is not mended.

**Checked against Synapse's source.** `_handle_event_relations` writes a relation's type, parent and key into text columns under one B-tree index, and tests neither
length nor NULs first. PostgreSQL refuses a NUL in text, and an index row of over 2,704 bytes. So the refusal of such a relation is right. Only an annotation's key is indexed, and only that is checked here.
State that nobody else signs now leaves [77 bytes and not 512](../unfinished-upgrades.md).
