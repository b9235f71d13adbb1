# A sender's own leave hid a message

**How it showed.** In the simulator's seeds 701847 and 709575, a message stayed hidden though nobody had removed its sender. It had soft-failed since the current state had their own leave.

**The causes.** In 709575 a newcomer bridged a gap that had the message and then the leave. Once a gap is filled, its hidden messages are tested again, against the state from before the bridge.
That was not done if the bridge had been added under partial state.

In 701847 a user left, and came back through a resident that had heard of neither their first join nor their leave. Their next events followed both branches. One was a ban, so resolution replayed
the second join before the first, and the leave won. The message that came next was taken for one that evaded the leave, and stayed hidden when its sender joined a third time.

**The fix.** Both parts apply only if the state that hid the message has its sender's own leave, with no removal behind it, and its power levels allow the message.

- If the bridge was added under partial state, the full state at our join must allow the message, and so must the partial state before the bridge. Only a sender who was joined or invited at our join is taken to be omitted from that.
  Anybody else could make up a stay from before the room was closed.
- A message that descends from the leave has not evaded it. It is shown once its sender is joined again, if nobody has removed them.

**The tests.** Those in [tests/own_leaves.rs](../../crates/wade-rooms/src/tests/own_leaves.rs).

**The cost.** When a user with hidden messages comes back, up to 2,048 rows after their leave are read. That is done for each such user, also at the end of a resync. A user who has left can write a message on a merge in which their leave loses, and it is shown if they are let in again.

## What is left

A message stays hidden if it comes after its sender's join has lost in resolution, and they are never let in again (`a_message_stays_hidden_if_it_comes_after_its_senders_join_has_lost_for_good`). In seed 726267 a join lost to a
change of the join rule, and all that its server sent afterwards was set aside, its leave included. No fix was tried. To show whatever cites a join that was once in force would let a user who is out of a closed room write in it for ever.

The first part does not help if the room was closed to the sender at our join, and the second not if the message is over 2,048 rows after the leave.
