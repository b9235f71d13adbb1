# Blocking invites hid server notices

- **Found by** a model testing bridges and moderation.
- **How it showed.** `users notify` succeeded, and the user saw nothing.
- **Cause.** Neither the block nor the list of ignored users made an exception for the sender of notices.
- **Fix.** Both do.
- **Test.** `a_user_who_blocks_invites_gets_server_notices`, `a_user_cannot_ignore_the_sender_of_notices`.
