# A closing and a mute lost, and the message stayed hidden

**How it showed.** A moderator closed the room and silenced a user, just as that user joined and spoke. Both changes then lost in resolution. The user was joined, and their message stayed hidden.

**The cause.** We overlooked power levels that had lost only if one of the sender's member events had lost with them, and this user had had none.

**The fix.** That is needed only for a message from an earlier participation, where our new resident may merely lack those levels.
Levels count as lost only if the line of the present ones passes them by, and not if it is too long to follow.

**The tests.** `a_message_is_shown_once_a_closing_and_a_mute_have_both_lost` and `a_mute_has_not_lost_because_the_levels_have_often_changed_since`.

**The cost.** A message stays hidden if the levels have changed over 32 times between their loss and its sender's return.
