# Nobody guesses at heads: a fork that lasts is merged by a dummy event

## The problem

A newcomer that is handed an old event cannot tell whether it is a head, or an ancestor of its own join. If it counts an
ancestor, it resolves an ancient state into the present one. If it leaves out a head, it misses a ban. We decided by depth
and time, and then added ways to [raise, depose and date](the-join-boundary.md) such events. Each cured its seeds: 7 of
2,000 still failed, and in one a false head spread from witness to witness.

## Options

| | |
|---|---|
| Guess better (built, deleted) | Clocks and depths are claims, and no bounded search can show that an event has no child. |
| Fetch back to where the branches meet (not built) | The room's whole history, at any member's wish. |
| Leave it to the next message | Right in a busy room. In a silent one two servers differ for ever: 14 of 400 seeds with clock jumps. |
| **Make the next message ourselves** | None of those 400 failed, in a trial. It costs an event now and then. |

## The choice

An accepted event can be a head only if it is at least as deep as our join, or follows one that can (`ea59eb1`). No clock
enters that, and it is never revised. So a server with a shallower join has every head that we have.

When two heads' states go on differing, a server with full state sends an `org.matrix.dummy_event` that cites them all,
as Synapse does for a crowd of heads. It is deeper than each, so everybody counts it. Neither Wade nor Synapse shows it to clients.
If a witness names all our heads and one more that we do not count, we cite that one too.

Every server is ready to merge, so they wait different times:

| | |
|---|---|
| the heads' authors | 5 to 8 s |
| servers with a moderator | 15 to 18 s |
| the rest | 30 s to 5 minutes, by lot |
| with plain peers in the room | 30 s more |

The lot is exponential, as in multicast feedback suppression: nearly every wait is long. In a model of 2,400 servers
where a merge spreads in a second, a test holds that to 1.2 merges for each fork. An even spread would give about ten. It has not been counted in the lab.

## What failed

**A member could make every server sign an event every 5 s,** by showing each a fork of its own. Each merge now doubles
the pause before the next, which leaves fewer than 20 in an hour (`1726793`). Nor does a dummy event make its server an
author.

**In some rooms only moderators may send.** So they are tried first as the sender, and a server with nobody who may send signs nothing.

**Soft failure hid an honest message for good** (seed 910002579, which passed). Two users joined a second apart, and one's
server checked the other's message against a state that did not have her join yet. The join that a message cites now
stands in where the current state is merely behind. And a hidden message reaches history if resolution brings its sender
back (`2a01c82`).

**A partial state lost its own user's join** in a room that had once been closed: resolving the few events that we had
replayed the old join rule. The lab's usual room has no such past, so it took a run with another history to find it.

**Everybody who joined before a branch may be gone,** and then nobody counted it, though every server held it. So when a room has been silent for
six minutes, a server goes back from its tips and its heads together. If it holds all the events down to where they meet, it knows that the tip is
no ancestor of its join, and merges it on nobody's word.

## What no rule can tell

Suppose that nobody names a shallow event as a head, and that we lack some event between its depth and our join. Then two histories fit all that we hold. In one the
missing event descends from it. Its change has since been replaced, or has lost a resolution, and to count it would resolve the room with its own past. In the other it is a head, and
must count. The right states differ and what we hold does not, so every rule is wrong in one of the two. Not even an empty slot decides, since a change that loses a resolution leaves one.

A server that lacks that event does not have the same events as one that can tell. We leave the branch out, since otherwise any member could have the room reset by replaying an old event.

## Whether it still stands

Yes. A silent room in which no Wade server with full state may send is not merged until somebody speaks. Each such server
[counts what it would have cited](bugs/a-shallow-branch-never-counts-where-we-may-not-send.md) instead.
