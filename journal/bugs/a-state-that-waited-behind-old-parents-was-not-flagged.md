# A state that waited behind old parents was not flagged

**Found by** a model testing under load.

**How it showed.** After six messages on old parents, servers gave a state that was minutes old as final.

**Cause.** Later changes wait until the state at each old parent is told and resolved, and the flag ignored what waits.

**Fix.** The state is interim while a change since our join waits for a state. The wait has [a fix of its own](old-parents-froze-a-rooms-state.md).

**Test.** `tests/long_partitions.rs` in wade-rooms.
