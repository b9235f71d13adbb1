# A restore revived email addresses, tokens and files

**Found by** a model testing the operator's fixes.

**How it showed.** After a restore, a removed address could reset a password again. Registration tokens, tokens that a refresh had replaced, and deleted uploads were back, and blocks and quarantines were gone.

**The cause.** The ledger had no entries for them.

**The fix.** It has, with digests in place of addresses and tokens. A refresh now costs a second sync. Whenever the file has doubled, all but each device's last refresh are dropped from it.
Entries are also redone before the rooms open, since those read only once who is erased.

**The test.** `a_restore_brings_back_no_email_address_unless_it_was_added_again` with the three tests after it, and `an_old_data_folder_revives_no_token_that_a_refresh_has_replaced`.
