# After a refresh, the old token got a hard logout

**How it showed.** If the answer to `/refresh` was lost, or another request was under way, the client was told to discard its encryption
keys.

**Cause.** A replaced token was forgotten, and every unknown token was a hard logout.

**Fix.** The last 200 tokens that a refresh or a login has replaced are remembered until their device is logged out. They open nothing, and
get `soft_logout`.

**Test.** `a_replaced_token_is_a_soft_logout_for_as_long_as_its_device_is_logged_in`

**Cost.** A new table, `retired_tokens`.

Tokens now [name their device](an-old-disk-made-a-client-discard-its-keys.md) instead.
