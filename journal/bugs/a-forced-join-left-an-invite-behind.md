# A forced join left an invite behind

**Found by** a tester, as a lead.

**How it showed.** An admin joined a user whom a ban list names. The join was refused, and the admin's invite stayed. A forced join also ignored `?server_name=`, so another server's room of version 12 gave 404 by its ID.

**The cause.** Any 403 was taken to mean that an invite was needed. The query was not read.

**The fix.** A ban list is asked before the invite is sent, and the invite is rejected if the join is refused for any other reason. The servers in `server_name` and `via` are tried.

**The test.** `a_forced_join_of_a_listed_user_sends_no_invite` and `a_forced_join_goes_through_the_server_that_it_names_and_leaves_no_invite_if_it_fails`.

**The cost.** None.
