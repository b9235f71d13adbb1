# A stranger's invite counted for a room that we are in

**How it showed.** Any server that knew a room's ID could invite one of our users, who could then read its name and topic in a summary. The invite
also replaced a true one, and the user's join went to the stranger.

**The cause.** An invite from outside was recorded unchecked, and the directory and the join both believed the record.

**The fix.** In a room that we are in, a summary goes by the room's own invites. An invite from a server that is not in the room replaces nothing, the
join is made here if the state allows it, and otherwise only through the room's servers (`membership/join/later.rs`). The one exception is a room
whose [own join may be false](a-false-join-ahead-of-a-true-one.md).

**Test.** `a_strangers_invite_neither_opens_a_room_that_lives_here_nor_chooses_its_resident`.
