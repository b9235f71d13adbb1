# A test of the lab's relay failed on a busy machine

**How it showed.** `calling_a_dead_server_fails` panicked once with "Connection reset by peer", at a load of 60 on 32 cores.

**Cause.** That reset is what the test waits for, but it expected it from the first read. If the caller is not scheduled in time, the
relay has reset the connection before `connect` returns, and the error comes from there.

**Fix.** The test takes the error from either call, and still demands that it is a reset.
