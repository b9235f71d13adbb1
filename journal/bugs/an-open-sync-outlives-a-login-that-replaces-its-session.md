# An open sync outlived a new login

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** It told a message from after its token had ended.
- **Cause.** `Sessions::confirm` could not tell a login from a refresh.
- **Fix.** A device records its latest login, which is compared.
- **Test.** The story of the same name as this file.
