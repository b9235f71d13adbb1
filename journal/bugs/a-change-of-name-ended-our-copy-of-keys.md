# A change of name ended our copy of keys

**Found by** a model testing clients.

**How it showed.** Bob changed his name, and then his server went down. `/keys/query` left him out, though we had his keys.

**The cause.** A copy was used only while the very member events stood with which it was fetched.

**The fix.** The keys are still asked for again, since the join of a server that was set up afresh looks like a change of name. But if the server fails, the copy is given as long as only joins have followed. The failure is listed too.

**The tests.** `a_renamed_users_keys_are_given_while_their_server_is_down`, `keys_from_before_a_users_absence_are_not_given_while_their_server_is_down`.
