# A delayed leave rejected a server notice

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** The invite was gone unread.
- **Cause.** The scheduler skipped `check_may_leave`.
- **Fix.** It makes that check when it sends.
- **Test.** `a_delayed_leave_cannot_reject_a_server_notice`.
