# An invite turned back into a knock

**Found by** a tester.

**How it showed.** A knocker was invited, and the inviter's server went down before another member had the invite. A minute later her client showed the knock again, and kept it when all were back.

**The cause.** A third server's denial counts only if it has had the invite. But only a refusal was taken for a denial, and not a template that cites the knock.

**The fix.** Any informed answer that does not cite the invite is a denial.

**The test.** `a_third_server_that_still_has_the_knock_brings_it_back_only_if_it_has_had_the_invite`.

**Cost.** The knock that a failed invite hid comes back only when the inviter's server answers, or has left.
