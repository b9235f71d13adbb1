# Each event has a provisional verdict and a final one

## The problem

During partial state we must authorize events without the members. When the members arrive, every such verdict may be wrong,
and so may everything that rested on it. Meanwhile 300 events a second keep coming, and our own users' messages must
survive whatever we find.

Even a verdict under full state is not always final. We knew by making the random tests harsher:

- **An auth event need not be an ancestor.** It can be stored as an outlier, relied on, and only later
  be added to the graph and rejected. Everything that cited it is then rejected too.
- **A redacted copy can come before the intact one.** A redaction takes `notifications` out of the
  power levels, which the rules read, so the same event ID can have two verdicts.
- **A peer-supplied state can be a lie,** found out after the room has turned full.

## Options

### Revising in place, or beside

Synapse rewrites each event's state in place. If we did, a new event could have one parent with full state and one with
partial state, and resolving those two means a conflict in 290,000 keys. Stopping the room while we catch up avoids
that, and is the stall that we exist to remove.

### After a late surprise

1. *Follow the dependencies:* from the changed event to its citers and its descendants, and no further.
   It touches the least. But it needs an index of children and of every message's auth events: about
   thirteen more rows for each message, on the path that must be cheapest, to serve a rare case.
2. *Go back to partial state* and run the first pass again. No new code, but clients would be refused
   the members for as long as it took, and anyone could cause that.
3. *Re-authorize the log* from the first row that could be affected. It needs only one number for each auth
   event (the first row that relied on it) and the heads at some earlier row, which we save every
   1,024 rows. Rows that turn out the same cost a check and no write.

Only the last of each was built.

## The choice

An event has room for two results of authorization: a *provisional* one, and one under full state. States of the two
kinds are never resolved together (`28e3402`). Live events go on being authorized provisionally. A second pass,
*re-authorization*, follows them through the log, 500 rows at a time, with heads of its own. When it has caught up, one
commit swaps the heads and the state, and lists what is withdrawn. A crash before that commit loses nothing but the
pass's position.

The same pass puts right every later surprise (`f42f0ab`). Its weakness is its reach: a surprise about something relied
on long ago re-authorizes everything since. That is done in slices and holds nobody up, but in a room of 60 million
messages it would take an hour.

Our users' events take their `auth_events` only from the resident's state and their own changes, so that a forged change
of power levels cannot take them down with it.

## What failed

- We dropped a pushed event that its auth events did not allow, to spare a request for its parents.
  But that verdict can now be reversed, and then a head was missing (5 of 300 seeds). Such events now
  wait without asking for anything.
- A lie about one supplied state makes us reject events, which we then leave out of the *true* state at a later
  one. Supplied states must be compared oldest first, with the re-authorization finished in between.
- One seed in 1,500 never turned full. A parent of the join had arrived inside another parent's state.
  It then no longer counted as missing, and nothing was waiting to add it to the graph, since the join is not pending.

**An auth event that was never authorized** (`0ca6d5a`). A joiner was shown 15 rejected messages and never withdrew
them. We guessed at a hole in the handling of boundary events. In truth the messages cited power levels that had been
forged just before the join. We had fetched those as an auth event, which is checked only against its own auth events.
Now an auth event counts as accepted only if a state has it or has replaced it. Any other is *unconfirmed*, and we ask
peers for the state before it. What cites it is shown meanwhile, since waiting could hold up the whole room for ever.

Such an event can also win a resolution. On seeds 1,161,059 and 1,349,170, two in about 200,000, our user's next message
cited one and fell with it. So our events now cite the entry that an unconfirmed event replaced, if that authorizes
them.

## Whether it still stands

Yes. It is the centre of the design.
