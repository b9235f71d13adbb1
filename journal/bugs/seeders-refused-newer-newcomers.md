# Seeders refused newer newcomers, and the resident sent every chunk to everybody

**Found by** a review of a full-size `storm-among-the-slow`.

**How it showed.** Twenty newcomers of one resident took 79 to 87 s to fetch the state, where the first ten had needed 23 to 53 s. Each got two chunks in its first 10 s, and then 8.5 a second, with none waiting to be checked.
That is about the resident's uplink, divided by twenty.

**The cause.** A seeder served only servers that it knew to be in the room. Seeders are newcomers themselves, and were far behind. That run's log does not have the refusals, so this is inferred.
Two traced storms without faults had 250 and 665 of them, though a seeder that refuses is asked only every 4 s.

**The fix.** The manifest has a *pass*, which is the state source's signature on the asker's name and the snapshot. A seeder that has never heard of the asker takes that. The chunks are the source's own word, and it would give them itself.
A removal, a restriction or an ACL that the seeder knows of still wins.

In the next such run, which had other changes too, the chunks came within about 15 to 22 s, and seeders gave one 403 in all.

**The test.** `a_seeder_serves_whom_the_state_source_has_given_a_pass_unless_it_knows_better`.

**The cost.** A signature is checked for each chunk that a seeder serves. A server that is removed just after it got its pass can fetch that snapshot from a seeder that has heard of neither its join nor its removal.
A hostile source can have its seeders give its own chunks to strangers, within their uplinks' share for states.
