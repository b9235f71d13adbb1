# A plain peer's hole was never filled

**Found by** the lab.

**How it showed.** Synapse missed over ten messages of a server that then died. When the next event came it fetched ten of them and skipped the rest, and nobody sent those again.

**The cause.** Repair took a peer to have all the ancestors of its heads.

**The fix.** We go through our log once for each plain peer, and save how far we have come. We ask it by `/backfill` for what third servers sent while it was in the room, fifty rows at a time.
If it leaves one out and denies it by `/event` too, it is pushed the rest of those rows. The search starts at our latest join, so it also finds holes from before the upgrade.

**The cost.** Up to four pages in each visit. That is 200 events, so in a long or busy room, or among many plain peers, a hole is found late. A peer that has purged old messages is pushed them once more.

**The test.** `a_plain_peer_is_pushed_what_it_lacks_behind_its_heads_and_nothing_from_before_its_join`.
