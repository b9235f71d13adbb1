# Synapse on PostgreSQL could not store some events that we built on

**Found by** a model that tested against a real Synapse on PostgreSQL.

**How it showed.** After a NUL in a relation, or a label or reaction of 3,000 characters, later messages did not reach Synapse.

**The cause.** `storable.rs` knew only the limits of SQLite. PostgreSQL takes no NUL in text, and no index row over 2,704 bytes.

**The fix.** A type, state key, `redacts`, label or relation may have no NUL and at most 2,400 bytes. We sign no other event, and drop a peer's.

**The tests** are in `security/unstorable_events.rs`.
