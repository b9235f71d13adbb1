# What cannot be removed is handed over

[082](082-a-witness-can-add-but-not-remove.md) found no sound way to drop an entry that only our resident has. But the
promise is that honest servers agree, and they can also agree by all having it. So when a witness's state lacks
entries that we keep, we push those events to it, 50 at most for each anchor. It judges them as it would any others.
One that is valid on a branch becomes a head there, and comparing heads carries it to the rest of the room. Its
maker gains nothing, since it could have pushed the event itself. Only `via` and moderators' servers that are in the
room are sent any, or a stranger could read our state by claiming to lack it.

I also considered taking the entry out of the anchor and placing it as a head of our own, which would give us exactly
the others' graph. But a true old event, such as a ban by a moderator who has left, loses that resolution, so a lying
witness could delete it. To us an honest resident with a lying witness looks the same as the reverse, and only the
history between the event and the anchor tells them apart.

**What a lying resident can still do.** It can leave us, and nobody else, with an entry that is signed and that its
own auth events allow, if the others will not take it up:

- it loses resolution there, for example a join backdated to when the room was public, or a change by a user who
  has since lost the power;
- the state before it rejects it, or nobody serves its parents;
- every honest witness joined after it, and so takes it for a replay of the past;
- or it is beyond the first 50.

It lasts until a newer event takes its slot, and is logged as a difference that the witness cannot prove. Closing
this takes a walk of `prev_events` from the anchor, which is not built. And where the event is taken up, servers
agree from the first event that merges it, and still differ about the states between the anchor and there.
