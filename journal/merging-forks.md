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

**Everybody who joined before a branch may be gone,** and then nobody counted it, though every server held it. So a server looks into its
tips half a minute after they have changed. If it holds all the events down to where a tip and its heads meet, it knows that the tip is no ancestor of its join, and merges it on nobody's word.
At first that was done only after six minutes of silence, which a busy room never has.

## A branch of unknown standing

Suppose that nobody names a shallow event as a head, and that we lack some event between its depth and our join. It may be a head, which must count. Or the missing event descends from it, and to count
it would resolve the room with its own past. We used to leave it out (W77).

| | |
|---|---|
| Ask the witnesses (built before) | One that counts it names it. The case that is left is that none does. |
| Fetch history until the walk can tell (not built) | Any member could have us fetch sixty million messages. |
| Merge every such tip (not built) | All servers would agree, since a merge is an ordinary event. But an old topic that is merely sent again would come back, if the sender of the present one has been kicked since. |
| **Merge it if the merge brings an entry that ours has not replaced** | One difference of two states for each tip, and at first a resolution only if that showed such an entry. |

Ours has replaced an entry if it cites it, or is both deeper and later: the test that already guards told states. A mistake here is no longer a wrong state, but a needless merge, which every server counts alike
and which any member could have signed. For the same reason an old head is now fetched whichever member names it, and not only a witness. A look is followed by a rest thirty times as long.

## A branch that looks like our own past

If every change on the branch is both shallower and older than our entry, then two histories fit all that we hold. In one it was replaced. In the other it crossed our entry, and
wins because that one's sender was later kicked. We took that for a limit, and a second reader refused it: we hold the same events in both, but peers answer differently.
A witness that joined before the fork names the tip as a head (`a_latecomer_learns_from_a_passive_witness_that_an_overtaken_shallow_change_counts`). If there is none, only the history tells.

| | |
|---|---|
| Compare states | A branch that was merged and lost before the kick leaves the same states. |
| Backfill to the tip | It stores and verifies every event, at any member's wish, and a walk over the store ends after 4,096. |
| **Walk through peers' pages, and keep nothing** | An event's ID is a hash that covers its parents, so no key, signature or witness is needed, and no disk. |

The walk goes back from our heads and from the tip's parents together, and ends where the two meet. It is made only if merging would change our state, or if the tip has no state that would show that.
That costs a resolution for each tip of unknown standing, which a comparison of depths used to spare. Each page waits 10 ms longer than the last, up to 5 s, and a room's walks take turns.
So 2,300 events take 3 s, and the most that a member can cause in the long run is one page in 5 s. Somebody may merge the tip meanwhile, so the events since the walk began are walked too.
A restart forgets the answers. If an event on the way is lost everywhere, the tip stays out and the walk tries again ever more rarely (P8).

## A crowd of heads

From 128 heads on, events can wait for the heads to become fewer, and the order of arrival decides which count meanwhile (W76). Three things were wrong.

- A crowd waited like any fork: 15 s on a moderator's server and up to five minutes elsewhere, and 30 s more among plain peers. It now waits 1 to 2 s, or up to 10 s among 2,400 servers. If all merged at
  once, their 2,400 merges would be the next crowd. So the lot stays, and a server that sees ten of the heads cited leaves the rest to whoever did that.
- Heads that all had one state were no fork, so they were never merged, though a change waited behind them.
- Clients were not told. We do not refuse the state, since any member could then stop all encrypted sending, and for good in a room where none of our users may merge. It is *flagged*, as it now also is
  while a deep fork is being resolved.

## Whether it still stands

Yes. A silent room in which no Wade server with full state may send is not merged until somebody speaks. Each such server
[counts what it would have cited](bugs/a-shallow-branch-never-counts-where-we-may-not-send.md) instead.
