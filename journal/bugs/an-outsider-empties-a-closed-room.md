# An outsider could put the members out of a room that was once public

**How it showed.** A server that had never been in the room pushed a join on parents from when it was public. Everybody who had joined since
those parents was out. A banned user could do the same with a message, and a moderator who had left could still ban.

**Cause.** Every accepted event without a descendant was a head, even one that soft-failed. So an ancient state was resolved into the present one,
and each join since was tested again under the rule `invite`.

**Fix.** An event is set aside if the current state does not allow it and has no joined user of its sender's server. [Which heads count](../which-heads-count.md)
has the rule and its rivals. The same test guards re-authorization, and the merging of branches that are shallower than our join.

**Test.** `nobody_outside_the_room_changes_it` and its neighbours play 28 stories in versions 11 and 12: with restarts, under partial state, and against a latecomer.

**Cost.** The state is no longer a function of the events alone. A change of state that crosses the removal of its sender's whole server is lost, unless a
member had built on it. There is one new record, which lists the events that were set aside. Those use up their sender's quota of rejected events.
