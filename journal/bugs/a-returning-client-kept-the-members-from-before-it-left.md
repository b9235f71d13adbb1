# A returning client kept the members from before it left

**Found by** a model testing clients and bridges.

**How it showed.** After a kick and a return, matrix-js-sdk did not encrypt for a member who had come back meanwhile.

**The cause.** A lazy sync treated the room as new, and named only the speakers. The client still had its old list, and never asked again.

**The fix.** It is sent the members that differ from those at its departure, or all of them if that departure is no longer on record.

**The test.** `a_kicked_users_element_encrypts_for_the_right_members` and `a_lazy_client_that_returns_learns_of_every_changed_member`.
