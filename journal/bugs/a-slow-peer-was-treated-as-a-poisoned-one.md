# A slow peer was treated as a poisoned one, and held up a prompt one

**Found by** a review, and by a tester.

**How it showed.** With 120 peers that took 20 s over each transaction, a prompt peer got messages of 60 kB after 134 s. By reading, a peer that needed over a minute had its events halved down to one, and each then put aside.

**The causes.** All transactions over 32 KiB waited in one queue for 128 MiB, and each slow peer held 3 MB of that. Every transaction had a minute, and after two failures a timeout was blamed on what it held.

**The fix.** The sender remembers how long each slow peer took (`outbound/slow_peers.rs`). Those that took over 5 s share 96 of the 128 MiB. A transaction gets twice its peer's last time, from one minute to three.
After two failures it gets three minutes once, and only then is it halved.

**The tests.** `slow_peers_leave_memory_for_a_prompt_one`, `a_peer_that_takes_over_a_minute_is_waited_for_and_no_event_is_blamed`.

**The cost.** Very many slow peers get large messages a quarter slower. An event on which a peer hangs is found two minutes later.

**What is left.** A peer that needs over a minute for an empty transaction counts as down. Peers that turn slow together can hold all the memory once. One that says 429 for over two minutes still has one item put aside in every two.
