# An early scroll hid a user who had joined beside an earlier stay

**How it showed.** In the audit's `partitions`, a server left a room and came back during a split, left again, and came back once the split had healed. Users who had joined on the far side before
its first return had their joins shown, but their messages from that time stayed hidden for good.

**The cause.** Those messages belong in the gap before the first return, and the full state at that join had never had their senders. So the estimate took their joins for ones that had lost.
A full current state would have said otherwise, but somebody scrolled while it was partial. The end of a resync does not go over the gap of a participation that ended under full state.

**The fix.** A scroll under partial state notes each message that it hides for that reason. The commit that makes the state full judges them again
([unknown_senders.rs](../../crates/wade-rooms/src/engine/history/unknown_senders.rs)). One is shown if its exact state allows it, or else if both estimates do: that by the join before which it lies, and that by the latest join.
The first knows whether the join that it cites has lost, and the second whether its sender was banned or muted on their own branch. The second never suffices, even if a witness has corrected its state. It is still [held back](../which-old-events-are-history.md#the-rule) like any other.

To go over every earlier gap would cost the whole history at each return, and would overrule what peers had disowned.

**The tests.** Those in [tests/unknown_senders.rs](../../crates/wade-rooms/src/tests/unknown_senders.rs).

**The cost.** A new set of flags, `of unknown senders`, which older builds ignore. The end of partial state reads one record of it for every 1,024 events.

**What is left.** The messages stay hidden until the state is full. Those that an older build has hidden were not noted, and stay hidden.
An early scroll now has the errors of a late one, which are [an estimate's](../authorizing-history.md#the-choice). On 300 random branches full of bans, mutes and stale auth events, in pages of one generation,
the two agreed on every message. Both showed 703 of the 818 accepted ones, where an early scroll had shown one, and 29 of the 512 rejected ones, where it had shown none.
