# A costly resolution runs in the background

## The problem

When a partition heals, 10,000 events arrive whose states differ more and more from ours. The current state is the
resolution of the heads, so the first engine resolved after each of them: at the measured 32 to 68 ms for a thousand
changes a side ([state as a trie](state-as-a-trie.md)), and growing, that is many minutes in which the room does nothing
else.

## Options

1. *Once for each turn of the writer.* A fork that is pushed comes 50 events at a time, so this is still
   200 resolutions, and each stops the room.
2. *When the fork has ended.* We cannot know when that is, and meanwhile the soft-failure check would
   hide the messages of everyone who joined on the other side, since the current state lacks them.
3. *On another thread, with an interim state.* Built.

Only the third was built (`f42f0ab`).

## The choice

Every resolution is first tried on the writer's thread with an allowance of 3,000 reads. We count reads and not
conflicts, since a small conflict can have a long auth chain. If the allowance runs out, it goes to the background, and
whoever needed it waits alone: a merging event is pending, a re-authorization pauses.

The current state cannot wait, or a user who had just joined could not speak. So it becomes *interim*: the last
resolution, plus each later change whose slot nobody else has touched. One resolution at a time chases the heads, and
when one finds them unchanged the state is exact again. `Status::is_steady` says which it is, and digests are not
compared meanwhile. Our own users cite only their own side until the merge is known. If the heads outrun three
resolutions in a row, their next event merges whatever it costs, so that a busy room cannot stay split.

The price is that for a moment the current state depends on the order of arrival. The state before each event never
does.

In the tests the allowance is 150 reads, so that the random graphs take both ways, and half of the runs leave background
work undone for several inputs.

### Very many heads (`71b0e6c`)

A banned user's events on old parents are accepted and hidden, and each is a head (ruling 3). No plain peer cites them,
so they stay until one of our users speaks, and each merge of the heads pays for all of them.

- **Drop the oldest hidden heads.** Then the state depends on the order of arrival.
- **Send empty events to merge them away.** Every Wade server would, and the attacker would set the room's pace.
- **A limit for each server.** Names are cheap.
- **Take in no more.** Chosen. With 128 heads, an event that the current state would hide stays pending until the
  heads are fewer, or until an event that does get in names it as a parent. It is on disk meanwhile, and counts
  against its origin's share of the pending, so in the end that server is told to wait.

The ways round it were to have us fetch the minted events as missing ones, cited by a child that is itself hidden, by a
child that lacks an auth event, whose parents we used to ask for meanwhile, or as somebody's auth event. None of those
counts now.

While there is a crowd, a deferred event has no say in the state, like any other that is pending. A member in good
standing can still mint heads, but those are visible, everybody's events merge them away, and it can be banned.

The pending were allowed 200,000 KiB of JSON, rounded down for each event, and any number of new origins could each add
a transaction. Now it is 60,000 rounded up, and at 100,000 only events that need not wait are taken.

## What failed

A resolution that is running when an intact copy replaces a redacted one may have read either. We cleared the cache at
that moment and then put the late answer into it, so the wrong power levels won for good. Each job now carries the
edition of the events that it was given, and a stale one is run again.

Two things got in users' way in the scenarios `deep-fork` and `late-surprise` (`731d39e`).

**Every send tried the big merge.** While a fork arrived, each of our own events used up the allowance for a cheap
resolution before it settled for its own side: 15% of the server's time. And after three resolutions that the heads had
outrun, the next event merged whatever had come so far, on the writer's thread. With four servers doing that, each had
the others' partial merges to repeat. Now no attempt is made while a resolution is running, and a server holds out for
as long as state keeps flooding in, up to a hundred resolutions. Resolving on the writer's thread fell from 19% of the
profile to about 2%.

**Turns were counted in events.** A step costs tens of microseconds, or milliseconds with a merge, so 2,000 of them
could be seconds. A turn now re-authorizes for 25 ms, and follows a cascade for 25 ms. What was ready when it began is
dealt with regardless, up to 1,000 events: otherwise we would acknowledge faster than we work, and the backlog would
move from the senders to our memory.

Still wasteful: after a partition the backlog is pushed, pulled by repair and fetched as gaps, all at once. The 11,000
events took 8 s on two busy cores.

No speed would bring the fork's stall down to 250 ms, since every new event descends from the 11,000 that must come
first.

## Whether it still stands

In part. Costly resolutions still run in the background. But [messages no longer wait](showing-messages-early.md) for
them, and [each is charged](merging-deep-forks.md) to the server that caused it. The allowance is now 2,000 reads. The limits on pending events are now quotas (ruling 11).
