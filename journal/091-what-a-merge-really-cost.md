# What a merge really cost

The benchmark said 60 µs. Importing the full-size room's recent history took 4.4 ms an event, and a
joiner in `late-surprise` fell a minute behind. I blamed the cold cache. The profiles did not.

- **The mainline** was 45% of that part of the import. A rename conflicts with a membership that may
  be years old, and placing that on the mainline walked back through all 240 power-level changes. The
  benchmark has 70. The mainline is now kept with the power-level event, as a persistent set that shares
  its memory with that of the one before.
- **The replay's checks** were about a third of the joiner's resolutions. Mostly an event meets just
  the auth events that it cites, and every event in a state has passed that check, so it is skipped.
- **Parsing the levels** was then 35% of what was left: ruma parses the list of users for every check.
  It is now shown only the sender's and the target's levels, except for a change of levels or a
  restricted join. That serves every other check too.

In version 12 the benchmark's small merge went from about 60 to 25 µs, and its large one from 68 to
40 ms. The auth difference and the conflicted subgraph still walk the power-level history.

The review no longer repeats the rules for an event whose auth events are as they were, and resolves
merges up to ten times the usual size itself, since handing one over cost it two turns. The run before
that last change took 49 s to review about 100,000 events, and the run after it 24 s, on a quieter machine.

## Left open: our own events fork from the join

Our users' events never cite a head that rests on a guess ([006](006-edges.md)). In a busy room every
head does, within a second of the join. So until the room is full each of our events cites only our last
one, and carries the state as it was at the join. Every event that cites it is a merge of everything that
has changed since, for us and for every other server. In the first 20 s of forgeries such merges grew
past 300 events, where the others had about ten. They are still over half of the review.

As an experiment I let our events cite any head. The review of 83,000 events then took 13 s, in the run
beside the one that took 49 s. It is not in, since an invented edge could then strand our users'
messages. Citing a head once a server that we already depend on has built on it might do. It did: [226](226-building-on-the-residents-word.md).
