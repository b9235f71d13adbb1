# Double puppeting kept new users out of the first rooms

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** Nobody joined `join_rooms`.
- **Cause.** Any name in a bridge's namespace was skipped.
- **Fix.** Only accounts that a bridge registers are skipped. It cannot register `@_server`.
- **Test.** `new_users_join_the_first_rooms_despite_double_puppeting`.
