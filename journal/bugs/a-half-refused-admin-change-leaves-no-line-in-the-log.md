# A half-refused admin change left no line

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** A request got 400, and had set a password.
- **Cause.** It committed in steps, and logged last.
- **Fix.** The profile is checked first, and a change that fails midway is logged too.
- **Test.** `a_half_refused_admin_change_is_logged`.
