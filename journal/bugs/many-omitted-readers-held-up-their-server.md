# Many omitted readers held up their server

**Found by** a model reading the list of known issues (K111).

**How it showed.** Under partial state, a server's transactions were refused once it had sent receipts of 20,000 omitted users. Synapse then sends nothing else.

**The cause.** That count was the bound on invented users, and a large server has as many true ones.

**The fix.** The count is gone. Such receipts are charged to the room's share of the disk, like the joins with which a member could fill it as well.

**The test.** `a_server_with_very_many_omitted_readers_is_still_heard`, `a_server_whose_invented_readers_fill_the_disk_is_refused_until_the_state_is_full`.

**The cost.** All servers in the room have that share together, so [each needs a reserve](invented-readers-had-an-honest-server-refused.md).
