# Synapse dropped our messages after a purge

**Found by** a model that replayed other homeservers' bug reports.

**How it showed.** Synapse purged a room's history while we were cut off. It then acknowledged our messages and never showed them.

**The cause.** It drops a pushed event whose parents it cannot get. It asks for those with the depth that it has kept as `min_depth`, and we left them out. Repair took its 200 for proof, and never pushed them again.

**The fix.** `/get_missing_events` disregards `min_depth` if that would leave out a direct parent. If a plain peer's heads still lack one of ours after a push, repair asks it for that event.
If it denies having it, we push again and follow the head with a dummy event, since Synapse keeps what it has fetched itself.

**The tests.** The stories `a-message-after-synapses-purge-arrives` and `messages-after-synapses-purge-arrive-in-a-silent-room`.

**The cost.** A request in each round for a head that a plain peer has soft-failed. A member that denies everything gets a dummy event out of us each time the room falls silent for a minute.

No such dummy event is made while the room has a fork. It overtook the fork's own merge, so that `a_merge_leaves_synapse_with_our_state_and_its_users_see_no_dummy_event` failed in one run of two.
