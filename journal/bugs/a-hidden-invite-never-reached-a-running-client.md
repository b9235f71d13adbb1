# A hidden invite never reached a running client

**Found by** a model testing clients.

**How it showed.** An invite that was blocked, or whose sender was ignored, did not come when that setting was undone.

**The cause.** A sync looked at an invite only if the membership had changed.

**The fix.** It gives all open invites when either setting changes.

**The tests.** `an_invite_that_a_setting_hid_comes_once_that_is_undone`.

**The cost.** Invites that the client has already come again then.
