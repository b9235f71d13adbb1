# `initial_state` got invites past the rate and the block

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** Twenty invites arrived from a user over her rate.
- **Cause.** Only `invite` was admitted.
- **Fix.** Both lists are admitted together.
- **Test.** `invites_in_initial_state_obey_the_rate_and_the_block`.
