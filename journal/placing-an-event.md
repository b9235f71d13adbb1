# An event is placed among the heads in one way

**The problem.** `add` and `reauthorize_row` each decided whether an event is a head, is behind one, or is set aside, and each changed the heads accordingly. A re-authorization replaces
the room's heads with its own. So wherever the two differ, the heads depend on whether one has happened to run, and nothing compared them.

**The options.**

- *One function for all of both.* Not built. Most of `add` gives the event a row and a place in the timeline, which happens once. And a re-authorization must be able to stop and wait for a resolution at several points, where `add` never waits.
- *One function that decides and acts.* Between the two, a re-authorization weighs a redaction again, by the heads from before the event, and only if the event counts. To move that would have changed behaviour for nothing.
- *One function that decides, and one that acts.* Chosen: `find_place` and `take_place` in `flows/place.rs`. They are told among whose heads, and nothing else of their caller.

**The differences that we found.**

| | `add` | a re-authorization | now |
|---|---|---|---|
| the state for the test of outsiders | the current one | its own heads' resolution, unless each head lets the event in | kept: that resolution is costly |
| a message that is set aside on a guess | not asked | stays outside | asked of both. `add` has just cleared the mark, so nothing changes. |
| cited tips | all are removed | only behind an outsider | kept |
| backfill behind an outsider's old event | is started | is not | kept |
| soft failure, and the levels for a redaction | by the current state | by the state so far | each calls the shared test itself, since these decide what is shown and not what counts |
| a rejected event that a head descends from | our own last event stayed among those to cite | the heads took over from it | **a bug in `add`** |

**The bug.** Our user speaks, a rejected event follows, and a head follows that. If the rejected one came last, our next event cited both the head and our last event, which is its ancestor.
That merges the present with its own past, which can undo a change of state. Our first two tests of it passed: a late parent starts a re-authorization there, which had put the heads right before the test sent anything.
It shows only if a user sends before that has ended. `our_next_event_does_not_cite_our_last_once_a_late_link_shows_that_the_head_follows_it` does so. We have not seen it cost a state.

**What each step gained.** The shared functions alone left the traces of seeds 0 to 29 as they were, and 100 new seeds passed. The fix is the deletion of one early return, after which 130 seeds passed, 100 of them new.

**What is left.** An import has a third, short way of its own, in `copying.rs`. It takes the other server's verdicts, and drops the heads when they are too many.
