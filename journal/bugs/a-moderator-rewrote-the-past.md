# A moderator rewrote the past

**How it showed.** A moderator made an event that seemed older than our join, told a state before it that lacked the room's ACL, and merged the two. The ACL, which
only an admin may change, was gone.

**The cause.** Any moderator's word on a state from before our join was taken as told.

**The fix.** Unless nobody in the room has more power, it is first merged with our own state. It stands only if that moderator could have made every
difference openly. Otherwise it is treated as any member's word.

**The test.** `a_moderators_word_on_the_past_changes_only_what_it_could_change_openly`.

**The cost.** A resolution for each such state. A true old branch that changes the power levels needs the word of the resident or of the most powerful member.
