# A peer cannot choose our rooms

Joining again ([240](240-a-join-that-nobody-can-place.md)) and heeding reminders ([241](241-a-server-that-does-not-know-it-is-in.md)) are the only
things that make us sign a join which no user has just asked for. Read as an attacker would, they had three holes. Each is now a test that failed.

- **An invite erased a leave.** Whether the user had quit was read from their one record of membership, which any invite overwrites. A room's only witness could
  invite them, replay their old join, and have them back. We now also follow their member events in the room as we left it. Nor do we
  leave for a user who has an invite, a knock or a join under way.
- **A denier chose how stale our list was.** The members to bring along were listed first, and then the denier was asked about each, and took as long as it liked.
  Whoever left meanwhile was joined again. We now look once more after noting the join, from which moment a leave overtakes it.
- **A denier made itself a witness.** The new resident is the first witness of the new stay, and any member could be the denier, if the witnesses were away for four minutes.
  Now only a witness's denial makes us join again, and through witnesses. The price is that a room whose witnesses are all gone for good leaves such a join in doubt.

What a peer can still cost us is bounded: 256 open reminders of half a minute or more each, and one new join in four minutes if it is the only witness that answers.
Eight names can keep the reminders full, which delays a true one for as long as they go on.
