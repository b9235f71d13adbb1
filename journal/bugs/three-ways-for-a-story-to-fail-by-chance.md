# A story could fail by chance in three ways

**Two stories on one subnet.** Each drew one of 38,400 subnets at random, and all use the same ports. With 32 at a time, about one run of the suite in thirty would have a clash.
A story now claims its subnet by binding a socket there, as the lab does.

**A name server behind the peers.** It shared their event loop, and answered one query a turn. In `a_restored_server_signs_only_once_it_has_its_own_events` the peers make 400 handshakes at once,
so on a busy machine a look-up timed out, and the peer that had the lost messages was out of reach. The name server now has a thread of its own.

**A wait as long as the server's timer.** `a_members_false_past_does_not_reject_our_join` gave the server 30 s to put a question that it holds back for 30 s, and passed by a few hundredths of a second.
The story now lets that timer run out first. Having the lie told at once, as a supplied state, would be quicker, but then the story holds even without the fix that it guards.
