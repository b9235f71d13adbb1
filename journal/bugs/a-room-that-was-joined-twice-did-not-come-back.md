# A room that was joined twice did not come back

**Found by** a model testing the core.

**How it showed.** A user left a room before a backup and joined it again afterwards. After the restore his sends got 403 until somebody else spoke there.

**The cause.** The ledger's joins were passed over in any room that the database knew. But a room without a member of ours asks no peer.

**The fix.** Such a join is recalled too, unless the room's graph has it or a later member event of the user.

**The test.** `a_silent_room_that_was_joined_a_second_time_comes_back`.
