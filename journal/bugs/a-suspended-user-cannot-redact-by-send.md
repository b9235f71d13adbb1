# A suspended user cannot redact by `/send`

**Found by** a model testing clients.

**How it showed.** A suspended user could redact their own message by `/redact`, but `/send/m.room.redaction` gave 403 `M_USER_SUSPENDED`.

**The cause**, from reading the code. `permits` in `suspension.rs` lists only `redact`, and `send_message` lacks the check of the target that `redact` has.

**The fix.** That path is permitted, and both share the check of the target. A delay on it is still refused.

**The test.** `a_suspended_user_can_redact_by_send`.
