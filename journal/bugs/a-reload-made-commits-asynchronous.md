# A reload of PostgreSQL made commits asynchronous

**Found by** a model testing the operator's tools.

**How it showed.** `synchronous_commit = off` was set for the cluster while Wade ran. PostgreSQL crashed, and acknowledged messages were gone.

**Cause.** A connection set its own value only if it found a weak one. A session without a value of its own follows a reload.

**Fix.** Every connection sets `on`, or `remote_apply` if it finds that. So `remote_write` becomes `on` too, which costs a wait for the replica's disk.

**Test.** `an_acknowledged_event_survives_a_reload_that_turns_synchronous_commit_off`.
