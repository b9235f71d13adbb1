# A member that only seemed to be out waited for repair

**How it showed.** One of a plain server's two users left while our state was partial, and we knew of no other. Among 100 plain peers, that server got our users' next messages 90 s or more after our state was full.

**The cause.** A message that is [withheld from a server that seems out](a-removed-server-read-on-in-a-public-room.md) was left out of its transaction, and its cursor moved on. Only repair came back to it, eight peers in a round.

**The fix.** When the state turns full, the cursor of each member that may have seemed out goes back to our join, and it is pushed our events again.

**The test.** `the_end_of_a_resync_sends_a_message_to_a_server_that_only_seemed_to_be_out`.

**The cost.** A server of which partial state knew a user who was not joined is sent our events since the join twice. If we stop in the second in which the state turns full, it is left to repair as before.

**A server that is truly out.** In `raid` (seed 9801) ten servers lacked three messages that were signed just after their last users' bans, on a branch that did not cite those. Such a message is owed. Once our state was full
it was served to whoever asked, but not pushed. Now their cursors go back too, and what follows a removal is not pushed even redacted. The test is `a_message_beside_a_servers_ban_is_pushed_to_it_once_our_state_is_full`.
Repair does not visit such a server, so after a stop in that second it has to ask.
