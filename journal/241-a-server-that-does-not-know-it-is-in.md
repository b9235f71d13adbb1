# A server that does not know that it is in

The room counts a user in, and their server does not and drops what it is sent. The join was lost with a disk, or went
through after its last retry, or resolution undid a ban after the server had gone. The simulator only counted these: 704
users in 600 seeds that were made to lose disks often. `saved` owes an event to "every reachable server in the room", and makes no
exception for one that has forgotten it, even with its accounts. So now they all fail a seed.

**Finding out.** A server with an empty disk does not even know whom to ask about.

| | |
|---|---|
| Fetch the state from whoever pushes to us | 324 MB on a stranger's say, and a silent room pushes nothing. |
| Ask about each of our accounts | Tells any stranger our users' names. |
| The others remind it | Chosen. They visit it anyway, to compare heads. |

A peer that refuses the comparison, or says that it is out, is pushed the joins of up to four of its own users. That is a
plain transaction, which Synapse ignores. Synapse sends no reminders either, so any push into a room that we have left counts
as one, for the joins that we saw ended. That leaves a room that we have wholly forgotten and that has no other Wade server.

**Believing it.** A reminder is a stranger's word, and anybody who was ever in the room has an old join to replay. So it must be
a join that we signed, and witnesses must cite exactly that event in a template for the user ([240](240-a-join-that-nobody-can-place.md)).
With no disk we have no witnesses, but the join names the room's rules by their hashes, and so names who made them. The
stranger must serve all of those and can choose none. One witness that disagrees ends the matter. If one is silent, the rest are
asked again four minutes later. At most 256 reminders are open, and 32 from one server.

**Then** we join again, by the ordinary way. Leaving would need no trust at all, but would cost the owner of a restored
backup their private rooms. We do leave if the user's own last word was a leave. Nor does it wait for an account: whoever
registers the name gets the memberships, as [disks.md](../docs/disks.md) has always said. What we dropped meanwhile is history, and comes when a user scrolls back.

**A wrong guess.** Two peers remind us at once. The first reminder had the user leave again, and the second, going by what the
witnesses had said a moment before, put them back in. Reminders for one room now take turns from the question on.
