# A join through a second resident undid a kick

**Found by** a model checking a record of clients' requests.

**How it showed.** One request gave join, kick, join, when the first resident's answer took over a second.

**The cause.** Only joins that were resumed were compared with those sent before.

**The fix.** A second offer is compared with the unanswered joins too, and is passed over if it may follow a kick.

**Test.** The story `a_join_through_a_second_resident_undoes_no_kick`.
