# A list's filters told outsiders of encryption

**Found by** a model testing clients.

**How it showed.** Sliding sync's `is_encrypted` told a kicked user that the room had since been encrypted. It also told one who was banned without ever joining, and one who had knocked on a room that takes no more knocks.

**The cause.** Filters read the current state for everybody but a banned former member.

**The fix.** They read the state at the departure, or what a knock is shown. Anybody else who is out has only the create event.

**The test.** `a_lists_filters_tell_nothing_new_to_those_who_are_kept_out`.
