# A restore put the members of a blocked room out

**Found by** a model testing backups.

**How it showed.** A room was joined and then blocked after the backup. Its member never got it back, though its other servers counted her in.

**The cause.** The block also refused a join that is only made again.

**The fix.** It refuses only those that a user asks for.

**Tests.** `a_member_of_a_blocked_room_gets_it_back`.
