# A new name undid a kick

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** The user was joined again once a slow policy server had signed.
- **Cause.** The old member event was compared only before the wait.
- **Fix.** It is compared again in the turn that sends.
- **Test.** The story of the same name as this file.
