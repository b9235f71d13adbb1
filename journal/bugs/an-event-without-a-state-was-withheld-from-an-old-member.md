# An event without a state was withheld from a server that had been there

**How it showed.** In the simulator a message's parent was lost. A server that had been in the room throughout was never given the message.

**The cause.** Without a state we ask whether the server has been in the room since before the event, and looked only at its present members. Its first user had been
banned since, and the second had joined later.

**The fix.** A former member counts too, if the event lies between their join and its end, and our own clock says that the server has been here since.

**Test.** `a_message_without_a_state_goes_whole_to_a_server_that_has_stayed_though_its_members_have_changed`.

**The cost.** Up to 32 members' changes are read for such an event. It is still withheld if its sender's clock dates it before the server came: nothing then
tells it from a message that was said before the join and reached us late.
