# The newest mention was not pushed after a long gap

**Found by** a tester.

**How it showed.** After an outage of 6,000 messages a phone got about 40 older mentions, and never the room's last message. It takes a pusher whose first look comes after a part of the gap.

**The cause.** A pusher that is behind sends the 20 newest, and chose those by their rows. What was shown ahead has the earliest rows.

**The fix.** `Unread::newest` sorts by place. If rows are passed over, the last 20 live ones are evaluated wherever they are, so that a plain message is found too.

**Test.** `a_phone_that_was_out_of_reach_is_told_of_the_newest_mention_after_a_long_gap`.

**Cost.** One query for each 4,096 late rows that a look covers.
