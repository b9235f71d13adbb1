# A commit whose wait for the replica was cancelled was acknowledged

**Found by** a model testing the operator's tools.

**How it showed.** The synchronous replica was down, and `pg_cancel_backend` was called on the commit that waited for it. The send got 200, and the database's failover lost it.

**Cause.** PostgreSQL answers such a commit with a warning and success. Wade had turned warnings off.

**Fix.** That warning closes the connection before the success is read. The commit is then one whose answer was lost, and counts only once a later one has been replicated.
This holds for every connection, and so for the lease too.

**Test.** `a_commit_whose_wait_for_the_replica_is_cancelled_is_not_acknowledged`.
