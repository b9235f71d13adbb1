# Some failed logins left no line

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** Those of locked and deactivated accounts were silent.
- **Cause.** Only a wrong password was logged.
- **Fix.** Both refusals are logged.
- **Test.** `failed_logins_of_locked_and_closed_accounts_are_logged`.
