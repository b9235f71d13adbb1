# An upgrade lost what came while it copied

**Found by** testers.

**How it showed.** A ban and a demotion that were confirmed while 3,000 bans were copied did not reach the new room, and the closing levels undid the demotion in the old one. A repeat with other creators got 200. Aliases stopped at the middle room of two upgrades.

**Cause.** The plan was read once. A repeat was compared only by version and sender. An upgrade that had been followed was never followed again.

**Fix.** The difference of the states is copied before the tombstone and again after it. The closing events edit the present ones, and are signed only if those still stand. A repeat must name the same creators. Aliases move along the whole chain in one commit.

**Test.** `an_upgrade_takes_along_a_ban_and_a_demotion_that_come_while_it_copies`, `a_second_upgrade_with_other_creators_is_refused`, `our_alias_goes_to_the_last_room_though_the_second_upgrade_was_followed_first`.

**Cost.** Two differences of states. A ban that comes in the few milliseconds before the tombstone is still lost if the server crashes just then, or if the new room's levels do not let the user make it.
