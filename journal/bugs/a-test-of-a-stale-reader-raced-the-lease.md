# A test of a stale reader raced the lease

**How it showed.** Now and then the store's test of a PostgreSQL server that lacks the last commit did not get `Unavailable`.

**The cause.** The test undid a commit for every connection, the lease's included. If one of the two renewals in each second fell before the read,
the process rightly stepped down, and the read failed with `NotActive`. With a pause before the read that happens every time. The server had done nothing wrong.

**The fix.** The test hides the commit from all but the renewals, as after a failover in which only the lease's connection has moved. Its assertion is the same.

**The test.** `nothing_is_read_from_a_server_that_lacks_the_last_commit`.
