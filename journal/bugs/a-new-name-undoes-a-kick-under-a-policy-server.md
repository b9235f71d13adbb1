# A new name undid a kick

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** The user was joined again once a slow policy server had signed.
- **Cause.** The old member event was compared only before the wait.
- **Fix.** It is compared again in the turn that sends.
- **Test.** `a_new_name_undoes_no_kick_under_a_policy_server`.
