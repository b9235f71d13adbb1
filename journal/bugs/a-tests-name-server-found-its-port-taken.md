# A test's name server found its port taken

**How it showed.** In one of 400 runs of the two tests against Pebble, its DNS server logged `address already in use`, and no certificate was issued.

**The cause.** The tests reserve a port by binding it for TCP. DNS also needs it for UDP, where Linux may give it to any other process.

**The fix.** The name server has a loopback address of its own, and a port below those that Linux hands out. No check has changed.

**The test.** Both tests in `interop::acme`. Nothing can make Linux pick that port, so none fails every time without the fix.
