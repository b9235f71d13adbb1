# The quickest copy may have no words

A signature covers an event's redacted form, so anybody can take the content out and pass the rest on. On a direct mesh
that gains little: the origin's push has a head start. With the relay it is the other way round. Any member can be the
guest of every server, hear an event one hop from its origin, and be first everywhere with a stripped copy. We took
that, showed it to clients, who are shown an event once, and relayed it. An intact copy replaced it on disk if one came,
but was not passed on. A test with one censor showed it at the first try. The worst case is an ACL, which allows nobody once stripped.

- **Refuse stripped copies in streams.** Then a push does it, or a page of repair. And spam that is redacted at
  once really is relayed stripped, with the whole room waiting behind it.
- **Hold such a copy back for a second or two.** It only moves the race.
- **Ask the event's own server first.** Built, in the inbox, where streams, pushes, commissions and pages all go
  through. It is asked only about a stripped copy from a third server, of an event under ten minutes old that we do not hold.
  Older ones are taken and mended later (202).

The first version waited in the stream, and for every event. An author that spoils its own hashes and never answers
could then have held up each hop as often as it liked. So the stream goes on, and a slow author is not waited for again for half an hour.

`/event` answers were not compared with the question either, so a peer that was asked for one event could answer with
a stripped copy of another.

A plain peer has no such defence. A carrier that strips what it carries is found out and dismissed, but Synapse keeps the first copy.
