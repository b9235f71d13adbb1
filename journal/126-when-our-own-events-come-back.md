# When our own events come back

After an old disk, peers give us events that we signed and have forgotten. We took them like anybody's, which was
wrong twice.

**Nobody delivered them.** The outbox went with the disk. A plain peer that had missed one depended on a tutor's
visit, which among thousands can take hours. Now an event of ours that arrives from outside goes into the outbox
again. Asking each peer what it lacks would cost more than the duplicates. The outbox serves today's audience, so
where history is not shared and the state has moved on, we leave the event to the tutors, who check visibility.

**They were shown out of order.** If no peer answers after the start, we sign on the old heads (101). In the test
Bob loses "One" and "Two", and says "Three" while cut off. His sync then read "Three One Two": the lost ones are no
shallower than the new one, so they did not look overtaken. Going by time alone would hide good events after a clock
has been set back. But we know more than a peer does: whatever we signed since the start is later than anything that
we have forgotten. So those are now kept for `/messages`, like any overtaken event.

That knowledge is in memory, and a peer has none of it. `docs/disks.md` says what is left. Refusing to sign until
somebody answers would close it, at the price of silence in every partition; `federation.catch_up_wait_ms` lets an
operator choose that.
