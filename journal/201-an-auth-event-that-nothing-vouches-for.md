# An auth event that nothing vouches for

The same joiner was shown 15 rejected messages live, and never withdrew them. We guessed at a hole in the
review of edges. But the messages came after the join, and the state before them did allow them. They *cited*
power levels that had been forged just before the join. We fetched those as an auth event, which is checked only
against its own auth events, and nothing ever judged them. Every older server had rejected them, and so the
messages too. The random test of partial joins had been written so that no event cites one that was rejected before the
join, and now lets them.

An event that is in a state, or that a state's entry has replaced, was accepted by whoever made that state.
Any other unjudged auth event is now a *suspect*: it is placed as an edge, with the usual witnesses, and the
cascade of [010](010-one-review-for-every-surprise.md) does the rest. An event that cites what its state has,
as nearly all do, pays nothing for this.

Its citers are shown meanwhile and withdrawn later. Making them wait is tidier, but if nobody can tell the state
before an old and honest auth event, all that descends from its citer would wait for ever, and that is the room.

## A suspect can get into the state

Seeds 1,161,059 and 1,349,170 of the random partial joins, two in about 200,000, lost a message of our own user. A
suspect is in its citer's auth chain, so resolution replays it, and it can win. Our next event then cited it as the power
levels, and fell with it. Refusing to send meanwhile would let any member silence us. So our events cite the entry that
a suspect replaced, as long as that authorizes them. An event's auth events need not be those of its state.
