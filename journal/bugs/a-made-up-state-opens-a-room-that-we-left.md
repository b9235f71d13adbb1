# A made-up state opened a room that our users had left

**How it showed.** A user joined such a room through a server that had never been in it, and that invented a state. Both then read all the history that we held.

**The cause.** A rejoin began on the resident's word, and shared history was open to whoever was a member by that word.

**The fix.** A rejoin of a room that was not public sets a *seal* on the events that we hold (`seal.rs`). They go only to the servers and users that
the room had then, and so do the corrections that would name its members. The seal is lifted if a server of that earlier state is the new resident or agrees with the new state, or if later, proven events lead from
the earlier state to the new one by the authorization rules. A second false join does not lift it, since each seal keeps its own state.

**Tests.** `a_made_up_state_opens_nothing_of_a_room_that_we_have_left`, `a_true_rejoin_through_a_new_server_opens_what_we_held`.

**The cost.** After a rejoin through a new server, new members see the earlier history only once the state is full. If every earlier server is gone
and the events between cannot be proven, they never get it from us. Each room has two new stored fields.
