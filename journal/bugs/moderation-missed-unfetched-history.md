# Moderation missed unfetched history

- **Found by** a model testing bridges and moderation.
- **How it showed.** `users redact` reported success for 20 of 300 messages, and a room's quarantine for 20 of 50 files.
- **Cause.** Both searched only the rows that clients are shown.
- **Fix.** They search hidden rows too, fetch the rest of the history, and fail if a part cannot be had.
- **Test.** `redacting_a_user_reaches_what_nobody_has_scrolled_to`, `the_quarantine_of_a_room_fetches_its_history_or_says_that_it_could_not`, `a_message_that_is_soft_failed_here_is_redacted_for_the_servers_that_show_it`.
- **Cost.** The whole history is stored, since another server's user decides which join looks like their first.
