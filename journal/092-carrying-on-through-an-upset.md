# Carrying on through an upset

Three things got in users' way in `deep-fork` and `late-surprise`.

**Every send tried the big merge.** While a fork arrived, each of our own events used up the
allowance for a cheap resolution before it settled for its own side: 15% of the server's time. And after
three resolutions that the heads had outrun, the next event merged whatever had come so far, on the
writer's thread. With four servers doing that, each had the others' partial merges to repeat. Now no
attempt is made while a resolution is running, and a server holds out for as long as state keeps
flooding in, up to a hundred resolutions. Resolving on the writer's thread fell from 19% of the profile
to about 2%.

**Turns were counted in events.** A step costs tens of microseconds, or milliseconds with a merge, so
2,000 of them could be seconds. A turn now reviews for 25 ms, and follows a cascade for 25 ms. What was
ready when it began is dealt with regardless, up to 1,000 events: otherwise we would acknowledge faster
than we work, and the backlog would move from the senders to our memory.

**A small room waited for a huge one.** A joiner's message sets off 2,400 transactions, and the side
room's one peer was somewhere among them, with only one transaction in flight. 187 of the side room's
messages took over 3 s, and the worst 4.1 s. Putting the small room's events first would not help, since
they wait for the big room's transaction to that same peer. So the *peer* goes first, in every room, for
a minute after we last had something for it in a room of at most 32 servers. The worst then took 1.1 s.

Still wasteful: after a partition the backlog is pushed, pulled by repair and fetched as gaps, all at
once. The 11,000 events took 8 s on two busy cores.
