# One way out for events

## The problem

Events leave by many ways: the standard endpoints, pushes, delegates, gossip, the join feed, snapshots, and repair. Each applied membership,
the ACL and history visibility in its own way, or relied on a caller having done so. When we planted bugs on purpose, history visibility could
be removed from two of them without any test failing. Pushes never applied it, and trusted the list of destinations.

That list was also wrong during partial state. A banned server could push a join that cited its old one. We accepted it provisionally, as we
must, and then served and pushed it a private room's messages. The join was withdrawn later, but a disclosure cannot be.

## Options

Only the last of each group was built (`7116388`).

**Making sure that no way skips the check.**

1. *Have every sink take a checked type.* ruma's answers take raw JSON, so the type would be unwrapped in each handler, and nothing would stop
   a handler from unwrapping something else.
2. *Give handlers no view of the room, only a reader for one peer.* They also walk the graph and compare states, so that reader would have been a second view.
3. *Forbid the source.* A stored event's JSON can be had only from `Pdu::json`, `Pdu::to_object` and `View::visit_packed`. Clippy refuses those in
   the three crates that send events, and each exception states its reason where it stands.

**A provisional join to a room that is not public.**

1. *Believe it if the invite that it cites is known.* A banned user has an old invite too.
2. *Give it nothing until the state is full.*

## The choice

`wade-rooms/src/view/disclosure.rs` is the only maker of a `Disclosed`. It asks where the server stands (a member, removed, or an outsider), whether the
ACL allows it or did at the event, and what history visibility says. The answer is the whole event, a redacted copy, or nothing.

A push to thousands of servers cannot read the disk for each. So `Outgoing` does once the part of the check that all members share, and
only rooms that hide their history take the slow path. State and auth chains need a `StateAccess`, and history visibility does not apply to them.
A server that is out [gets no more of them](bugs/a-removed-server-read-later-state.md) than it could have event by event.

During partial state the ACL and the history visibility must allow a disclosure both as they seem to be and as they were last confirmed.
We found that by varying the attack: a banned moderator can join again provisionally, and then lift the ACL.

The exceptions are the member event of a handshake, a template, a snapshot's chunks (packed once, and served only to members), and two uses
that send nothing. A delegate also passes on what its origin gave it, to members whom the ACL allows, since the origin could send that itself.

`security/ways_out.rs` asks every route as an old member, a latecomer, a banned server, one that the ACL denies, and an outsider. It takes the
routes from the server's own table, and fails on one that it does not know. It also watches what delivery, gossip, repair and a delegate send.

The check is only as good as the list of servers that it consults. A witness's list was once added to it unexamined, though anybody can be
named in a join's `via`. Now it counts only if the witness is listed itself, [even in a public room](bugs/a-removed-server-listed-itself.md). So a witness
that no other lists hears the newcomer only by gossip, by repair or at the end of the resync.

We planted the two bugs again, taking history visibility out of `missed` and then out of the gossip stream. Each failed its test.

## What failed

We meant to have one rule for every way, and there are two. A removed server may ask only for events from before its removal. Applied to pushes,
that would keep from it the withdrawal of a later invite, so news about a server's own users is an exception.

## Whether it still stands

Yes. It costs an honest server that joins a private room while we have partial state: it hears from us only when our state is full.

During partial state no server is struck off the list, since we cannot know that it has no other member. But one whose known members are all out
[is given no later message](bugs/a-removed-server-read-on-in-a-public-room.md). And history is shared only [once the witnesses have been heard](bugs/a-deceived-resident-let-a-banned-user-in.md).
Both follow one rule: what we are about to know better is withheld until we do, and is not redacted. The table test does not reach repair's pushes to plain peers, nor delegates.
