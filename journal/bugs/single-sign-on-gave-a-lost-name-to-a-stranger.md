# Single sign-on gave a lost name to a stranger

**Found by** a tester.

**How it showed.** After an empty disk, another person with the same username at the provider got the account, and read its private rooms.

**The cause.** Only registration by password asked whether names had been lost.

**The fix.** Single sign-on asks too, and so does a bridge outside its exclusive namespace. The ledger notes each link as a digest, so the owner gets the name back, and a namesake gets a number. If it has a name without a link, the login is refused: a numbered name would be for good. A tester showed that this must hold after an admin has made the account again, too.

**The test.** `after_an_empty_disk_it_gives_out_no_name_until_registration_is_opened`, `a_lost_name_that_the_ledger_knows_goes_only_to_its_owner` and `after_an_empty_disk_it_registers_only_the_names_that_are_reserved_for_it`.

**The cost.** A ledger from 74815e76 has no links, so after an empty disk its users need an admin and `link_existing_accounts`.
