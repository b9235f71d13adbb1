# Some failed logins left no line

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** Those of locked and deactivated accounts were silent.
- **Cause.** Only a wrong password was logged.
- **Fix.** Both refusals are logged.
- **Test.** The story of the same name as this file.
