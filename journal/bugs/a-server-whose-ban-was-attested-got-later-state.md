# A server whose ban was attested got later state and EDUs

**Found by** a tester.

**How it showed.** It was refused `/event`, and got the later state by `/state`, the topic by `/hierarchy`, and typing and receipts.

**The cause.** Only `View::share` asked about attested changes.

**The fix.** `View::access` has a standing of its own for it, from [the gate](../one-gate.md). EDUs go to `Status::edu_readers`.

**The tests.** `no_route_serves_a_server_whose_ban_is_attested` and `no_route_serves_a_server_whose_ban_is_pending`.

**The cost.** None without a restriction.
