# Changes of name dropped unread mentions

**Found by** a model testing everyday chat.

**How it showed.** A mention no longer counted after 16 changes of name. One by display name was lost at the first restart after a single change.

**The cause.** The user's member events were followed only 16 steps back to find their join, and all messages were searched for the present name.

**The fix.** They are followed to the join, and each message is searched for the name of its time.

**The test.** `changing_ones_name_often_drops_no_unread_mention`, `a_message_is_searched_for_the_name_that_its_reader_had_then`.
