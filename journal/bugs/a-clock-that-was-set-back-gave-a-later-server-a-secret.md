# A clock that was set back gave a later server a secret

**How it showed.** In the simulator (503921 at `e817ffb6`) a server with partial state pushed its user's old message to two servers that had joined a minute later, though history had been for the invited only.

**The cause.** Under partial state our own message goes to [whoever was listed when we signed it](a-later-server-reads-what-we-said.md). That compared two readings of our clock, which had been set back by two hours in between.

**The fix.** Each server's entry also notes how many events the room had, and our event's number is compared with that.

**The test.** `our_message_is_not_given_to_a_later_server_whose_join_is_dated_before_it`.

**The cost.** One more small record for each server that enters a room. An entry that an older version noted is still told by the clock. So is
another server's message whose state we lack, where the join must also seem older than the message.
