# An invitee read shared history without joining

**How it showed.** Under `shared`, a user who never joined could read what was said while they were invited, also after the invite was taken back.

**The cause.** An invite counted under `invited` and under every more open setting. The specification has it count under `invited` alone.

**The fix.** It now does. Users still see their own invites.

**The test.** `an_invite_opens_only_history_that_is_for_the_invited`.
