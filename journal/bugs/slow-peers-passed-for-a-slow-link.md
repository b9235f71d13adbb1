# Slow peers passed for a slow link, and callers were dropped

**Found by** a review of a storm's logs.

**How it showed.** Newcomers reset peers that came for their key, and one was heard 20 s late. An honest peer got 401, after which Synapse sends nothing for ten minutes. The log did not say why a caller was dropped.

**The causes.**

- Any late round of probes cut the pace to nine tenths of what had lately been sent, and only a round under 30 ms late raised it. A server that sent little among slow peers fell to 250 kB/s and stayed there.
- A probed peer was kept while it answered within 10 s, and two slow ones stopped the rounds.
- Callers were admitted one at a time at that pace, and the wait counted against their handshake's 20 s.
- A key that had not come was answered like a wrong signature.

**The fix.** [A delay counts only if our bytes explain it](../pacing-by-the-link.md#a-delay-must-be-explained-by-our-bytes). A probed peer that is 0.5 s behind the others is replaced.
Callers are admitted sixteen at a time, wait a second at most for the link, and are not timed while they wait for us. Those that are crowded out, and those whose handshakes are slow, each get a warning with their number.
An owner that fails at once is asked again. If it is slow or busy, or we gave up to make room, the request gets 503.

**The tests.** `a_burst_is_not_held_back_though_all_peers_have_long_been_slow`, `peers_that_have_become_slow_are_no_longer_probed`, `no_caller_waits_long_however_slow_the_link`,
`a_peer_whose_key_is_merely_late_is_not_called_unauthorized`, `a_peer_that_fails_one_request_for_its_key_is_asked_again`.

**The cost.** Below 6 Mbit/s, a crowd of callers is admitted faster than the link carries it, and our own requests queue behind them. The first 401 for a server that cannot be reached takes a second longer.
