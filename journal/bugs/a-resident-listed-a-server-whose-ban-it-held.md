# A resident listed a server whose ban it held

**Found by** a review.

**How it showed.** A resident could not count a ban, for want of a key or a parent. It kept its own messages from that server, and told a newcomer to send there.

**The cause.** Both lists of the room's servers, the resident's and a witness's, were read off the bare state.

**The fix.** They leave out the servers that the gate keeps out. [What no list can mend](../stale-residents.md) remains.

**The test.** `a_newcomer_is_not_told_to_send_to_a_server_whose_ban_its_resident_cannot_count`.

**The cost.** Two look-ups in empty maps for each listed server. A server whose ban proves false hears the newcomer by gossip, or at its full state.
