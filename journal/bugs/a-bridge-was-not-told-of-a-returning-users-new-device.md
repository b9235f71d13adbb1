# A bridge was not told of a returning user's new device

**Found by** a model testing clients and bridges.

**How it showed.** A user left, logged in on a phone and came back. No transaction named them.

**The cause.** Transactions had only the changes that were made while a room was shared.

**The fix.** They also name whoever enters the bridge's rooms, and the members of a room that it enters, as a sync does.

**The test.** `a_bridge_is_told_of_a_returning_users_new_device`.
