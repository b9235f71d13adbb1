# A registration token named `new` could not be deleted

**Found by** a model reading the code.

**How it showed.** Reading, changing or deleting it got 405.

**The cause.** Its path is the one that makes tokens.

**The fix.** That path serves the other methods too. The names `.` and `..`, which clients take out of a URL, are refused.

**The test.** `every_token_that_can_be_made_can_be_read_changed_and_deleted`.
