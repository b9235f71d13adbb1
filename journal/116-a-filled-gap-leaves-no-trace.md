# A filled gap must leave no trace, and an audit must know what it judges

In [the storm](009-the-baseline-in-the-lab.md) the founders' states were not those of the events that they held. We
guessed that the audit had raced with them. It could, but stories about a gap that is closed by a told state and
filled later found two faults in the server as well.

- **A told state outlived its gap.** If the teller was wrong, we held every event and still believed it. Now, when
  the last parent is placed and again after each review, the state is derived, and a difference starts a review.
  The edges of a join are left to the witnesses, since their parents rest on a peer's word too.
- **An event stayed a head** if only a rejected event led from it to the far side of the gap.

A random test now fills gaps in any order, with false states and restarts, and demands the model's heads and states.

Neither is needed to see what the storm saw. Five small founders in a room of 100 servers, given 600 events a second
for 25 s, were all accused after 5 s of patience, and the same binary kept `converge` when left the 89 s that it needed.

The audit read the state first and the events afterwards. Now it asks for the events that a server never showed,
then for the state, and then again for those that were missing. A server that gained any has *never settled*, which
fails the run without accusing its state. A server that showed everything is asked nothing more.

In that run all five now say so, having gained 211 to 3,933 events.

A founder with an open gap cannot be judged either. It serves events that still wait for their parents, which
the checker would count, and it cannot know that the far side of the gap descends from its old heads. If its state
differs, that too fails the run as unsettled.
