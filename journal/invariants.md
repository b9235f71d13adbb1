# The engine asserts its invariants after each commit

## The problem

The engine had no assertion outside its tests. A wrong head or state showed only if a test looked at that very thing, or an hour later in the simulator's audit, by when a re-authorization might have covered it up.

## Options

| | verdict |
|---|---|
| `debug_assert!` in each rule | Most invariants do not hold in mid-turn: the current state is stale on purpose until the turn ends. An assertion beside the code that it checks also tends to repeat that code. |
| Check the whole room after each commit | Quadratic in the room's size. |
| A Cargo feature for the simulator | Features are shared in a build of the workspace, so the server would get it too. |
| **Check the heads and what the commit has changed, once it is on disk** | Built, in [invariants.rs](../crates/wade-rooms/src/engine/flows/invariants.rs). It is on in debug builds, and the simulator turns it on in any. |

A released server does not check. The second resolution takes no shortcut, and a panic would turn a state that a later re-authorization may mend into a room that takes nothing in.

## What is asserted

- A mark never goes back, and a full state turns partial only with a new join.
- Each head is accepted, and has the state that its record has.
- The current state is the resolution of the heads, unless it is marked as interim.
- An event that full state rejects is not shown.
- The full state before an event is the resolution of its parents', unless it was supplied.
- Under full state a server is a destination exactly if it has a member.

Both resolutions are done again by the whole algorithm, so they also test the resolver that goes slot by slot, and its caches. In a room of over 1,000 events only those of a single state are.
Each assertion has a test that breaks it on purpose. The writer survives a panic, so the end-to-end harness looks for one in each server's log.

Seeds 0 to 39 took 83 s of CPU with the assertions, and 84 s at `74815e76` without. That is one run each on a busy machine, and other changes lie between the two builds.

## What we tried to assert, and could not

We first had each check print a line, and ran 150 new seeds and the engine's 996 tests.

| check | lines | why |
|---|---|---|
| No state is supplied for an event that descends from our join | 2 in one seed, and thousands in the tests | A further join of ours may have a told state. So may an event that seems older than our join until a late parent shows otherwise, and one that merges redacted levels. With those excepted it would only repeat `hear_state`. Many tests also supply states directly. Dropped. |
| Each head is accepted | 1, in a test of the import | An import keeps the other server's heads. That is now excepted, like our own join when nothing else is accepted. |
| All the others | 0 | |

Nothing but the marks is checked while a full room is authorized again, and an event that was corrected in an earlier slice is not looked at afterwards.
That our users' events follow each other, and that nothing acknowledged is dropped, are left to the simulator's audit, which sees them from outside.
