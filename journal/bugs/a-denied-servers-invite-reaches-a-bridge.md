# A denied server's waiting invites and to-device messages were delivered

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** They arrived after the denial.
- **Cause.** The sender was tested only on receipt.
- **Fix.** Syncs and bridges' feeds test it on delivery.
- **Test.** `a_denied_servers_invite_reaches_no_bridge`.
