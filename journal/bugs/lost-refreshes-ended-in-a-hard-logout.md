# Many lost answers to a refresh ended in a hard logout

**How it showed.** After about a hundred, the access token that the client still held was no longer known as retired.

**Cause.** Tokens that the client had never seen pushed it out.

**Fix.** The pair that a device last refreshed with is never dropped.

**Test.** `a_token_is_a_soft_logout_however_many_answers_to_a_refresh_are_lost`.

**Cost.** None.

Tokens now [name their device](an-old-disk-made-a-client-discard-its-keys.md) instead.
