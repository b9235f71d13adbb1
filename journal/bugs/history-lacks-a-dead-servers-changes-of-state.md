# History lacked a dead server's changes of state, though a witness had its key

**How it showed.** In the simulator, a server that joined after another had died got the dead one's messages, and never its replaced topic.

**The cause.** History comes from any member, and takes a witness's key even for a server that is alive. So such a key proves no change of state
in it, and since [unproven events](unsigned-events-take-over-a-room.md) count only in the state at our join, the event was dropped.

**The fix.** Such an event is verified once more, as a new event would be: its server must be out of reach, and the key must fit that server's member
events. Any member could have pushed it on the same terms. An unproven event that we already hold is not proven this way.

**Test.** `history_has_a_dead_servers_changes_of_state_if_a_witness_has_its_key`.

**The cost.** A second check of those events, and a page may wait for the search for their server. While our state is partial no key is known to fit.
