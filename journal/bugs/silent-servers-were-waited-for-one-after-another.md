# Silent servers were waited for one after another

**How it showed.** The resident fell silent after a join, and so did nearly all of the room's other servers. In ten minutes only a handful had been asked for the state, though one was in reach and had it.

**The cause.** One server is asked at a time, since the answer is huge. Each has 45 s to five minutes to begin it, since Synapse builds it whole first.

**The fix.** From the second timeout on, each timeout begins a *roll call* (`fetch/state/roll_call.rs`): all servers are asked for their version, 128 at once, with 10 s to answer.
Those that answer are asked for the state first. While the call lasts nobody else is, and afterwards anybody, so a server that is merely slow [still has its turn](a-roll-call-starved-the-absent.md).

To ask many for the state at once was not built. When an outage of our own ended, they would all answer together.

**The tests.** `the_one_server_that_is_not_silent_is_asked_for_the_first_state_within_ten_minutes`, `the_one_helpful_server_is_asked_in_time_after_an_outage_and_among_servers_that_deny_the_state`,
`a_server_that_misses_the_roll_call_is_still_asked_for_the_state` and `after_two_silent_servers_a_roll_call_finds_the_one_that_is_up`.

**The cost.** A room that has no state, and whose requests keep timing out, sends each of its servers a small request for every timeout, and has up to 128 more connections open for Wade servers and as many for plain ones.
A server that takes over 10 s to tell its version waits for the end of the call, which among 2,400 silent ones is a little over three minutes.

**What is left.** A server that tells its version and never the state looks like a Synapse that is building its answer. Those are [sounded](stalling-servers-and-liars-delayed-the-first-state.md).
