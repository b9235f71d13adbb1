# Under partial state, one server was given too much of a message and another too little

**How it showed.** In a room whose history is for the joined only, a server that joined after our user had spoken got that message by `/event`. And a server
that had been in the room all along got a third server's message without its content, which a plain server keeps for good.

**Cause.** A partial state omits members, so we guessed. For our own events we presumed every server on today's list to have been there. For others' we took
"not known to be there" for "not there".

**Fix.** One rule: while the full state before a message is yet to come, a server gets all of it if it is known to be entitled, and otherwise nothing. It is presumed entitled to our own
messages only if it was on the list when we signed them. A member gets a change of state whole, as `/state` would give it.

**Test.** `a_server_that_joins_later_is_not_given_what_we_said_under_partial_state`, `under_partial_state_a_member_is_given_all_of_an_event_or_nothing`

**Cost.** Where history is restricted, a member may have to ask another server, or wait until our state is full. So must one that our resident left off its list.
