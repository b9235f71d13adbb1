# Email could not be asked for under `/r0`

**Found by** a model testing other servers' bug reports.

**How it showed.** `requestToken` got 404 under the prefix that Element for Android uses.

**The cause.** Those routes were listed only under `/v3`.

**The fix.** They are under both.

**The test.** `an_email_can_be_asked_for_under_r0`.
