# The older form of a login by email was refused

- **Found by** a model testing accounts.
- **How it showed.** A login with `medium` and `address` in place of `identifier` got 400.
- **Cause.** Of the deprecated fields, only `user` was read.
- **Fix.** `address` is read too.
- **Test.** `an_address_that_an_admin_has_set_logs_in_by_the_older_form_too`.
