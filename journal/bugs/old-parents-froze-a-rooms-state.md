# Old parents froze a room's state

**Found by** a model testing under load.

**How it showed.** After a raid, the founder sent six messages with 20 old parents each. The state stood still for minutes, every core was busy, and hundreds of lists were fetched.

**Cause.** Each parent from before our join needs a state. The room takes one as it is only from the resident or the most powerful moderator. Any other word costs several resolutions
against our state, each over all the raid's bans, and is refused if merging it would change ours, true or not. But the search avoided the server that had given us the event, here the founder's,
until eight others had failed. And a witness that had failed once was left out until its turn among all the members.

**Fix.** Once ten states are sought under full state, or one has been unusable, all searches ask the witnesses by rank, the origin among them. After a member's unusable state the witnesses get a second turn.
What the room believes is unchanged, and a witness could always be asked first by having another server hand the event over.

**What remains.** Each old parent still costs one list, and changes of state wait for all of them, flagged. If neither of those two servers can tell, each list still costs the resolutions.
The run that found this has not been repeated.

**Tests.** The story `old-parents-cost-about-one-list-each`, which took 534 lists for 114 parents, and `fetch/tests/state/old_parents.rs` in wade-resync.
