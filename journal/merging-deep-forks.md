# A deep fork is read once, and whoever causes a resolution pays for it

## The problem

Costly resolutions already [ran in the background](resolving-in-the-background.md). But each began from nothing, there was
one queue for all, and whatever descended from a merge waited for it.

- In `deep-fork`, a partition 11,155 events deep with 3,299 conflicts heals. Live messages were up to 13.2 s late.
- One small event that cites a very old parent costs a resolution of the whole state: 13 s of CPU and 905 MiB in the big
  room. Anybody could send it, since we resolved before we looked at its auth events.
- After 20,000 joins on one parent, each send took 0.76 s.

The first is the lab's figure. The others were measured in an audit that attacked a running server.

## Options

1. *Resolve incrementally,* from the last result and the new event. State resolution is not incremental: one new event can
   reorder all the others. Not built.
2. *Refuse events with old parents.* Synapse accepts them, so the room would split. Not built.
3. *Keep what a resolution has read for the next one, and ration resolutions by cause.* Built, in `62bd82c` and `a2091b4`.

## The choice

**A resolution works on summaries** of events, which have what the rules and the orderings read and no JSON. They are kept
until 10 s after the last costly resolution, so other servers' merges of the same fork read nothing again.

**No state is resolved for an event that fails its own auth events,** until one that passes them descends from it.

**The time of each resolution is charged** to the server whose event needs it, or to the room's heads. A payer that keeps
asking gets a quarter of a core, after a minute's credit for a server. All servers together run one resolution at a time
in a room, beside the room's own. The whole process runs two, which bounds their memory.

**With 1,024 heads no further one is taken in** until something cites it, and our events cite 20 parents at most.

[Messages are shown](showing-messages-early.md) while their merge waits.

The goal was for live messages to be at most 1 s late while such a fork is merged. It is missed, because the backlog
itself takes seconds to come in. [docs/performance.md](../docs/performance.md) has the figures of `deep-fork`.

### Most slots are resolved alone, and the outcome is kept

In `raid` the state changes a hundred times a second and every event is a merge. A server that is ten seconds behind signs
events whose state differs from everybody's in a thousand slots, so every merge costs lag times churn, and that adds to the
lag. The first full run, on a quiet machine, ended 470,000 deliveries behind.

Option 1 is possible after all where nothing depends on the slot in conflict, as with an ordinary user's membership. Each
subtree of the state is then resolved alone, and the outcome is kept with what it assumed of the power levels and the like
(`cf571e1`). A merge pays only for the subtrees that are new. Wherever that cannot be shown to be exact, the whole conflict
is resolved as before, and a test compares the two on random rooms. A cut-down raid went from 2,285 to 832 µs a delivery, on
a loaded machine.

## What failed

**Subtrees were compared whole if one of them was a leaf.** A newcomer's partial state is a leaf, so its merges never fitted
the writer's allowance, and went to the background at 2 ms each, and 15 s later at 60. Now the leaf is cut to match. [Falling
behind](falling-behind.md) has the figures.

Letting live messages pass the backlog would meet the goal, and would put thousands of earlier messages outside the sync
timeline, against the promise `order`. We kept the promise.

With more than 20 heads our event merges a subset of them. If that was costly nobody resolved it, and the heads stayed. It
is now requested in the background.

## Whether it still stands

Yes. A member's valid event on a very old parent still costs one resolution of the whole state. Its memory has not been
measured again in the big room. And a conflict over the join rule or the power levels is still resolved whole, with all that
differs beside it.
