# A first scroll had an event before its ancestor

**How it showed.** In about one of the simulator's seeds in a thousand.

**The causes.** A row that already lay beyond the user's token and moved further back counted as having passed it, so all later moves were ignored. And
a full page went on into history beyond an event whose parent backfill had yet to fetch.

**The fix.** Only a row's first move past the token counts. A page that passes the frontier has it fetched, and is read again.

**The tests.** `a_row_that_moves_on_beyond_a_users_token_does_not_hold_them_to_an_old_order` and `a_full_page_does_not_pass_a_parent_that_backfill_has_yet_to_fetch`.

**The cost.** Such a page waits for backfill, which it used to leave to the next.
