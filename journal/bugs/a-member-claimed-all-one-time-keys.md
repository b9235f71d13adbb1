# A member can claim all of a device's one-time keys (open)

**Found by** a model reading the list of known issues (K78).

**How it showed.** A server that shared a public room claimed them all, and everybody else got the fallback key.

**The cause.** Only strangers have a rate.

**The fix.** None. Keeping the last ten keys for servers that had claimed few was built and taken out. It gave a large honest server the fallback key while one-time keys were left, and a second name got round it.

**The test.** `a_member_that_keeps_claiming_one_time_keys_leaves_the_last_for_other_servers` is expected to fail.
