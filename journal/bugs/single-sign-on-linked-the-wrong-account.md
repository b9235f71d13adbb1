# Single sign-on linked the wrong account

- **Found by** a model testing single sign-on.
- **How it showed.** The provider's `ADA` was given `@ada`. A closed account kept its namesake out. An admin's `external_ids` got 200 and were dropped. An `auth_time` far ahead counted as fresh. Our own refusals left no line in the log.
- **Cause.** Names were compared without case, and standing was checked before ownership. An unknown field was ignored, and a negative age counted as zero.
- **Fix.** Names must be equal, ownership is checked first, the field is refused, and the time must be near on either side. Each refusal is logged.
- **Test.** `an_existing_account_is_linked_if_the_operator_says_so_and_only_once`, `a_closed_account_does_not_keep_another_person_of_that_name_out`, `an_admin_is_told_that_external_ids_cannot_be_set`, `a_confirmation_takes_a_fresh_login`.
