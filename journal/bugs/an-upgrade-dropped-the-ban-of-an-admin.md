# An upgrade dropped the ban of an admin

**Found by** a model testing clients and connectors.

**How it showed.** A room of version 12 was replaced by one of version 11, and a banned admin joined that with the power of its founder. A banned user among `additional_creators` lost the ban too.

**The cause.** The copy of the ban was refused, since its sender did not outrank its target, and the upgrade passed over refusals.

**The fix.** Nobody else has a level while the bans are copied, and a refused copy fails the upgrade. A banned user is refused as a creator. Creators get a level above every user's. Earlier upgrades are not mended, since a ban needs a moderator to send it.

**The tests.** `an_upgrade_keeps_the_ban_of_a_user_of_any_level`, `an_upgrade_makes_no_banned_user_a_creator`.
