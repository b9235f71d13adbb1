# A banned server read on while we fetched its ban

**How it showed.** In the simulator, history was for `joined` members. A peer got a message before its parent, which was a server's ban. That server asked the peer for the message, and was given it. A server that had joined on
another branch was likewise given a message whose stricter setting was on its way.

**The cause.** For a message without a state we guessed from the current one, even in the moments in which its ancestors were being fetched.

**The fix.** Such a message is [withheld for two minutes](../giving-on-a-guess.md), unless it is public. Repair does not count it as pushed meanwhile.

**The tests.** `a_message_behind_a_stricter_setting_that_is_still_sought_is_not_given_to_a_later_server`, `a_message_behind_a_ban_that_we_lack_is_not_given_to_the_server_that_this_puts_out`,
`a_backlog_that_is_shelved_behind_a_missing_ban_is_not_given_to_the_banned_server` and `a_message_whose_parent_is_lost_spreads_from_a_closed_room_once_nobody_can_tell_its_state`.

**The cost.** Where a room is closed or its history is not shared, a message is not gossiped before its state is known, and one with a lost ancestor spreads two minutes later. So it does to a later server in any room.
