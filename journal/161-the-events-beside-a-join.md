# Feed a newcomer only what nobody will push

At 300 messages a second, on a busy machine, a join returned in 0.95 s, and its user read the first message at 4.7 s. Every event that is pushed
to a newcomer descends from hundreds that were made before the room had heard of it. We followed those a few at a time, and each step waited for a key.

The plan was a live feed of the resident's whole log, until pushes took over. That needs a rule for when they have, a way to move to
another server, and up to 60 Mbit/s from a resident with 25 newcomers (by arithmetic). But the maker of an event that *descends from the join* knows of us, and pushes.
So the feed is the rest: the events beside the join, with their edges and member events. It dries up by itself, it is closed under ancestry, and if the
resident dies the usual search does the same job slowly.

It is pages, not a stream. The resident keeps nothing between them, and a proxy that buffers does no harm. The first request travels with `send_join`,
so the page is checked by the time the join is made, and it brings the first screen of history too.

At 150 messages a second on 1,200 servers the feed was 450 events, and the first message was read 6 ms after the join returned. In a
clump of ten the lag was 0.44 s at most. Each page waits for its new servers' keys, but the waits overlap.

## Through a plain resident

Here the same events come by `/backfill`, a hundred at a time, without waiting for keys between pages. Only in rooms of 100 servers or more, for ruling 10.

**At first that made things no better:** 4.2 to 4.5 s, against 3.0 to 5.0 without. The log showed why. A request for an event ends only when the answer's key is found, which takes about as long as
we waited before asking somebody else. So nearly every request was doubled, to a random member, over a cold connection, and often to a dead one. With
16 requests open we now wait a second, and when the server that relayed an event is busy we ask its author, to whom the key fetch has left a connection.

| first message read, 200 servers, 150 a second, load about 115 | | | |
|---|---|---|---|
| later hedges alone | 2.38 s | 2.05 s | 3.49 s |
| with `/backfill` | 1.81 s | 1.85 s | 2.12 s |

The joins had returned at about 1.1 s. The runs before the change had a load of 175, so only these two rows can be compared.
