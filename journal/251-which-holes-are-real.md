# Which of the short cuts' holes are real

A review left five doubts. For each I asked what an attacker gains over what plain Matrix gives it. Nothing here was measured.

**A carrier turned honest servers away.** Real. Being busy, or lacking a parent for 8 s, counted as being given a bad event,
so a carrier under load refused its origins for a minute. Only a bad signature or a rejection counts now.

**A carrier can strip what it carries,** and Synapse keeps the first copy. Real, and no check can undo it. The origin would have
to push first, which is the cost that carriers exist to spare. But what does lasting harm is rare: a stripped ACL shuts everybody
out, and a stripped `m.room.encryption` names no algorithm. So the origin pushes all state but members itself. Messages stay exposed.

**A carrier pushes before it checks,** up to 20 Mbit/s for one member. Left. It goes only to servers in the room, each of which
checks for itself. Checking first would put a newcomer's key on the path of its first message twice, and a member could fill the
same allowance with valid events. Events whose key never comes are parked, and 500 of those turn their bearer away.

**An express `make_join` is answered before its asker is proven.** Left. That is only so in a room that any server may join, it
changes nothing, and the price of being proven is a domain name.

**An outsider that names unknown heads is shown ours.** Left. It would be shown them by `/get_missing_events` if it pushed an event
with an unknown parent, as by Synapse. It can hold the room's turn to pull for 15 s, but turns are taken in order, so that costs only time.

Beside these, a lying resident could exhaust our memory: the index of a large answer took an entry for each `{}` in up to a
gibibyte. The events, IDs, servers and keys of an answer now each have a bound.
