# A restore gave a linked account to a namesake

**Found by** a tester.

**How it showed.** With `link_existing_accounts`, an account was linked after a copy that was then restored. Another person with that username logged in first and got it, and its owner got a new one.

**The cause.** The ledger has the link only as a digest, so it cannot be redone. Only the making of a new account looked at those digests.

**The fix.** Linking looks at them too. A person gets back the account that they had, whatever their username is now. An account with a lost link is linked to nobody else by its name.

**The test.** `a_link_that_a_restore_has_lost_goes_back_to_its_person_and_not_to_a_namesake`.

**The cost.** A digest does not say which provider it is from. So an owner who first comes back by a second provider, which was never linked, is not given the account.
