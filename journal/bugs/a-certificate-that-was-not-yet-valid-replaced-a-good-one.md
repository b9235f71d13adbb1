# A certificate that was not yet valid replaced a good one

**Found by** a model testing the operator's tools.

**How it showed.** Peers could not connect, and the server called itself ready.

**The cause.** Only the end of its validity was checked.

**The fix.** Its start is too, with a minute for the clocks' difference. The files are read every ten seconds, so it is taken once it is valid.

**The test.** `a_certificate_that_is_not_yet_valid_replaces_no_good_one`.
