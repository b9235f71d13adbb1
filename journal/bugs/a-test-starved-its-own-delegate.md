# A test starved its own delegate

**Found by** a run of the whole suite on a busy machine.

**How it showed.** `each_plain_peer_is_pushed_each_event_once_in_order_and_some_by_the_delegate` failed now and then. The origin logged that its delegate had timed out,
and pushed that share itself. So the last message came from no delegate, or some came twice.

**Cause.** The server was right: the delegate had not answered for 3 s. Its gate runs on the test's one thread, which was busy. Each wait for a message copied a puppet's whole inbox,
600 times in a row. That takes 0.3 s of processor time, and took over 6 s on a core shared with 22 busy loops.

**Fix.** `Puppet::hears` waits and copies nothing, and the tests of delegates use it wherever they only wait. The same waits take 0.03 s of processor time. No assertion, limit or workload has changed.

**Test.** The same one. On that shared core the delegate timed out with the copying, and never without. The test had [a second weakness](tests-of-delegates-counted-repairs-pushes.md).
