# A long gap never closed

**How it showed.** A server that had missed about 17,000 events among plain peers never caught up. It then refused whole transactions, with
their EDUs.

**The cause.** Every fetched event stayed in memory until the gap had closed, and the full quota refused the next one.

**The fix.** The middle of a gap stays on disk, and fetched events are never refused for want of memory. EDUs are taken although a room is
busy. See [the decision](../long-gaps.md).

**The test.** `a_gap_that_outweighs_every_quota_closes_in_little_memory_even_with_a_restart_halfway`,
`a_server_whose_quota_stays_full_is_still_heard_after_a_gap`,
`a_room_that_refuses_a_servers_events_does_not_keep_out_its_messages_to_devices`, and the scenario `away-among-plain-peers`.

**The cost.** A room can have 30 MiB more of events in memory. A plain server whose events have been refused for a minute does not send
them again, so they must come as parents or by repair.
