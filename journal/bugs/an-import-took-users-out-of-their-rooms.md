# An import took users whom Synapse had shut out from their rooms

**Found by** a model testing the operator's tools.

**How it showed.** The first start signed a leave from every room for a user whom Synapse had locked. A private room with no other member was lost for good.
Expired and unapproved accounts and guests took the same path, as did those of an earlier import at the upgrade.

**Cause.** The import marked them as deactivated. That mark had since become the record of leaves that are owed.

**Fix.** They are locked, and keep their sessions and roles, except that a guest has no session. A script of the schema turns the marks of earlier imports into locks, by the import's notes. It spares accounts that were really deactivated since.

**Test.** `an_account_that_synapse_shut_out_is_locked_and_loses_nothing`, `a_guest_stays_in_their_rooms_and_their_token_never_works` and `an_upgrade_locks_the_accounts_that_only_an_import_had_deactivated`.
