# A quarantine missed an upload under way

- **Found by** a model testing bridges and moderation.
- **How it showed.** A file that was reserved or arriving during the quarantine of its user's uploads was served.
- **Cause.** Only finished uploads were listed.
- **Fix.** Reservations and transfers are listed too.
- **Test.** `the_quarantine_of_a_user_covers_what_they_have_reserved_or_are_uploading`.
