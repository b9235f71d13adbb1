# One review for every late surprise

The pass that ends partial state ([006](006-edges.md)) assumed that a verdict under full state is
final. Three things break that, and we knew by making the random tests crueller:

- **An auth event need not be an ancestor.** It can be stored as an outlier, relied on, and only later
  be placed and rejected. Everything that cited it is then rejected too.
- **A stripped copy can come before the intact one.** A redaction takes `notifications` out of the
  power levels, which the rules read, so the same event ID can have two verdicts.
- **A told state can be a lie,** found out after the room has turned full.

## The options

1. *Follow the dependencies:* from the changed event to its citers and its descendants, and no further.
   It touches the least. But it needs an index of children and of every message's auth events: about
   thirteen more rows for each message, on the path that must be cheapest, to serve a rare case.
2. *Go back to partial state* and run the first pass again. No new code, but clients would be refused
   the members for as long as it took, and anyone could cause that.
3. *Review the log* from the first row that could be affected. It needs only one number for each auth
   event (the first row that relied on it) and the heads at some earlier row, which we save every
   1,024 rows. Rows that turn out the same cost a check and no write.

We built 3, and the end of partial state became its first case. Both sides of a later review are full
states that differ little, so it can revise in place while live events are added behind it.

Its weakness is its reach: a surprise about something relied on long ago reviews everything since. That
is done in slices and holds nobody up, but in a room of 60 million messages it would take an hour.

## Whose word, when two servers tell different states

The design says to settle differences by signed events and resolution. Resolving the two states is the
obvious way, and it lets a witness do harm. Suppose that Bo set the topic and then left. If a witness
omits the topic, resolution sees a conflict, replays the topic against a state in which Bo is gone, and
drops it. So a witness may only *add*. What a server that the user named or that has a moderator adds is
taken if it is newer. What a stranger adds must also win a resolution, or it could show us a join that it
backdated to when the room was public.

That finds out a resident that omits, is stale or cuts its answer short. It cannot remove an event that
only the resident has, and that its own auth events allow.

## What the tests found

- We dropped a pushed event that its auth events did not allow, to spare a request for its parents.
  But that verdict can now be reversed, and then a head was missing (5 of 300 seeds). Such events now
  wait without asking for anything.
- A lie about one anchor makes us reject events, which we then leave out of the *true* state at a later
  one. Anchors must be compared oldest first, with the review finished in between.
- One seed in 1,500 never turned full. A parent of the join had arrived inside another parent's state.
  That ended our wanting it, and nothing was waiting to place it, since the join is not pending.
