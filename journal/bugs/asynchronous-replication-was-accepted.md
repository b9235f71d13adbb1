# Asynchronous replication was accepted

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A send was acknowledged though no replica had to have it.

**The cause.** Nothing read `synchronous_standby_names`, and `synchronous_commit = local` was left alone.

**The fix.** Each transaction looks for such a replica in its first round trip, and is refused if there is one. `local` is raised to `on`. A replica that is not connected is known by its slot, so a forgotten slot stops writes too. One without a slot leaves no trace on the primary.

**Test.** The story `nothing_is_acknowledged_beside_an_asynchronous_replica`.
