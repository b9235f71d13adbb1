# The first words of a direct chat did not notify

**Found by** a model testing clients.

**How it showed.** A user whom groups notify only of mentions joined a direct chat on another server. A greeting that came under partial state was never counted or pushed.

**The cause.** `room_member_count` went by the state in the event's row of the log, which stays partial.

**The fix.** Once the room is full, the members are counted in the full state before the event. Counts are worked out again, and a pusher sends what notifies only now.

**The test.** `the_first_words_of_a_direct_chat_notify_once_its_members_are_known`.

**The cost.** Such a push waits for full state. Unread events from partial state are evaluated twice, unless the room is too large for any of the user's conditions on its size.
