# A crowd of heads

A banned user's events on old parents are accepted and hidden, and each is a head (ruling 3). No plain peer cites
them, so they stay until one of our users speaks, and each merge of the heads pays for all of them.

- **Drop the oldest hidden heads.** Then the state depends on the order of arrival.
- **Send empty events to merge them away.** Every Wade server would, and the attacker would set the room's pace.
- **A limit for each server.** Names are cheap.
- **Take in no more.** Chosen. With 128 heads, an event that the current state would hide stays pending until the
  heads are fewer, or until an event that does get in names it as a parent. It is on disk meanwhile, and counts
  against its origin's share of the pending, so in the end that server is told to wait.

The ways round it were to have the minted events *wanted*: by a child that is itself hidden, by a child that lacks
an auth event, whose parents we used to ask for meanwhile, or as somebody's auth event. None of those counts now.

While there is a crowd, a deferred event has no say in the state, like any other that is pending. A member in good
standing can still mint heads, but those are visible, everybody's events merge them away, and it can be banned.

The pending were allowed 200,000 KiB of JSON, rounded down for each event, and any number of new origins could each
add a transaction. Now it is 60,000 rounded up, and at 100,000 only events that need not wait are taken.
