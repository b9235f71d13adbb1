# A return beside a kick stood only at home

**Found by** a review, and shown by a tester.

**How it showed.** A user who was kicked from a private room joined again through a resident that lacked the kick. The room resolved the two and kept her out. Her own server held both, and had her joined for two minutes, unflagged.

**Cause.** A new participation keeps our users' exits that the resident lacks, and counts them under full state. It dropped the joiner's own, as if the join had replaced it. No peer shows the merge to a server that is out.

**Fix.** A kick or a ban that the join does not follow is kept too, and becomes a head if it wins.

**Test.** `a_return_beside_a_kick_ends_with_the_full_state_only_if_it_loses_to_that`.

**Cost.** One resolution, after such a join.
