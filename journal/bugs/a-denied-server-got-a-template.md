# A denied server got a template by preferring the fast join

**Found by** a tester.

**How it showed.** Its `make_join` was answered with 200.

**The cause.** An open room answers before the applicant's key has come, and the deny list was left to that proof.

**The fix.** The claimed name is checked first, by the function that every signed request passes.

**The tests.** `every_route_that_servers_sign_refuses_a_denied_member`.

**The cost.** None.
