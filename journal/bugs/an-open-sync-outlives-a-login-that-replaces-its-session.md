# An open sync outlived a new login

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** It told a message from after its token had ended.
- **Cause.** `Sessions::confirm` could not tell a login from a refresh.
- **Fix.** A device records its latest login, which is compared.
- **Test.** `an_open_sync_ends_with_a_login_that_replaces_its_session`.
