# A member that only seemed to be out waited for repair

**How it showed.** One of a plain server's two users left while our state was partial, and we knew of no other. Among 100 plain peers, that server got our users' next messages 90 s or more after our state was full.

**The cause.** A message that is [withheld from a server that seems out](a-removed-server-read-on-in-a-public-room.md) was left out of its transaction, and its cursor moved on. Only repair came back to it, eight peers in a round.

**The fix.** When the state turns full, the cursor of each member that may have seemed out goes back to our join, and it is pushed our events again.

**The test.** `and_to_a_server_that_only_seemed_to_be_out`.

**The cost.** A server of which partial state knew a user who was not joined is sent our events since the join twice. If we stop in the second in which the state turns full, it is left to repair as before.
