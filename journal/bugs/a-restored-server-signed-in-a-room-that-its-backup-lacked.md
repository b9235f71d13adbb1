# A restored server signed at once in a room that its backup lacked

**How it showed.** A user had joined a room after the backup, and spoken. After `wade restore` they joined through a member that had heard of neither. Their next message did not follow their last,
which the founder's server showed as a head.

**The cause.** Only the rooms in the backup were marked as behind.

**The fix.** For an hour after the start that follows a restore, every room that we come into is behind too, and signs nothing until it has caught up (ruling 13).

**The test.** The story `a_message_follows_its_senders_last_in_a_room_joined_since_the_backup`.

**The cost.** In that hour the first send after any such join waits as in a restored room: 10 s with a silent peer, 30 s or more in a large room, and for the operator if no peer answers at all.
A new table notes the restore, and each first join reads it.

**What is left.** A lost message that is shallower than the new join is taken for history, and is not cited. And an empty disk looks just like a new server's, whose users must speak at once.
