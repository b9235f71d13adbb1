# A test's database did not keep its port

**How it showed.** `the_certificate_of_the_database_is_checked` failed once in over a hundred runs, since its server ended with some other complaint. The test did not print it, so this cause is only the likeliest.

**The cause.** A test's PostgreSQL held its port only while it ran. Before its start, and between a crash and a restart, Linux could give that port to another test's server. One of the two then could not listen.

**The fix.** The port is reserved for as long as the cluster exists, as the servers' ports are. The loop that tried five ports is gone, and the test prints the complaint.

**The test.** Those in `postgres::outages`. Nothing can make Linux pick that port, so none fails every time without the fix.
