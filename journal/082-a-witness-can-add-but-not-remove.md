# No signed event proves that another is absent

A witness corrects us by showing a signed event that we lack or that is newer than ours. It cannot remove
an entry that only our resident has: an invented join, or an event that lost a resolution long ago.
I looked for evidence that would, and found none that is sound.

- *Resolve the two states.* An event whose sender has since left loses to its own absence, so any witness
  could delete a topic or a ban by omitting it.
- *A later event's `auth_events`* show what its sender believed, of a few slots, and a liar can send one.
- *Judge the entry by the state before it.* That state is again some peer's word, and an event can be valid
  there and still be an ancestor of nothing.
- *Follow `prev_events` from the anchor* until the entry is shown not to be behind it. That is sound, and
  it is the room's whole history.
- *Count the servers that lack it.* Servers are free, and only one witness is assumed honest.

So such an entry stays until a newer event takes its slot. We log it as a difference that the witness could
not prove, and Wade peers go on reporting the digest.

Because nothing added can be taken back, a stranger's additions need more than winning at the anchor. Once
digests let any server start a comparison at any time, I found two things that it could do with that:

- Present a true ban from *after* the anchor as part of it, so that the banned user's earlier messages are
  withdrawn. A stranger's events must now be no deeper than the anchor.
- Use a right that it had then: backdate a join to when the room was public, and be a member here alone now
  that it is closed. Its events must now also win against the current state, as a fork that it pushed would.

What remains: a stranger can put into our past what it is still allowed to do, such as its own users' joins
to a public room, which other servers then lack and which may open history to it. And an omitted event that
would lose today, such as a ban by a moderator who has left, is restored only by `via` or a moderator's server.
Those two are believed for the whole stay: either can add to an anchor any event that its own auth events allow.

[123](123-what-cannot-be-removed-is-handed-over.md) hands such an entry to the others instead.
