# A join that a resident had kept undid a kick

**How it showed.** A member pretended to refuse a user's join, and kept it. The user got in through another server, and was kicked. Then the member brought out the first join, and the user was back.

**The cause.** Resolution replays a kick before all joins, so any join that the kick does not follow undoes it, if the join rule admits the user. We cannot avoid signing two joins, since a resident may truly fail.

**The fix.** A kick or ban of one of our users is noted as it enters the graph, whether or not it wins, and until that user asks to join. If the full state has another join of theirs in its place, we sign
their leave in the same commit ([kicks.rs](../../crates/wade-rooms/src/engine/outbox/kicks.rs)). We do not if that join follows the one that the kick ended, or is dated after both. Nor do we
unless the present state allows the kick, so nobody gains a power that they lack, and a user whose kick has lost to a demotion is simply back.

**What failed.** At first the join had to follow the kick itself. Then a user who had come back left again when a second kick from the same stay turned up with a later date. And one whose change of profile
had crossed a kick left for good, though its sender was being demoted.

**The tests.** Those in [tests/kicks.rs](../../crates/wade-rooms/src/tests/kicks.rs), and the story `a_join_that_a_resident_kept_undoes_no_kick`.

**The cost.** A new record for each room. Other servers count the user in until our leave reaches them, and so do we
while our state is partial. A kick that an older build took in is not noted. A join that follows the one that the kick ended, such as a change of profile, still undoes a kick that it crosses, as on any server.
