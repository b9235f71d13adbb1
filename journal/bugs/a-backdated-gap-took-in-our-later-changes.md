# A backdated gap took in our later changes

**How it showed.** History was for `joined` members. A member sent a message with an invented parent, a depth of 0 and the earliest time, and an honest member answered it. One of our users left before
either reached us, and could never read the answer, though every peer told the true state. If history became `shared` in place of that leave, a later member could read it.

**The cause.** An entry in a peer's state that seems newer than the event is not believed, and ours stands in. Beside such an event every entry seems newer, so ours stood in even where it was later still.

**The fix.** Ours stands in only if it is not the later of the two. A peer gains nothing, since it could tell the same state for an event with a true date.

**The tests.** `a_backdated_gap_does_not_put_our_later_changes_before_the_messages_that_follow_it`, and the story `an_invented_parent_hides_no_message_from_a_member_who_left`.

**The cost.** None. A peer that lies about that state can still put our later changes into it.
