# `wade migrate` left rows behind, and succeeded

**Found by** a model rereading the operator's pages.

**How it showed.** A row whose key had over 2,600 bytes was not copied. The command printed its table, and exited with 0.

**The cause.** It guessed what PostgreSQL can index, though that compresses keys. And it chose for the operator, so that a planted row could not prevent a move.

**The fix.** Each such row is tried by itself. If PostgreSQL refuses any, the command names the tables and fails, and the server stays on SQLite. The operator can give those rows up with `--without-long-keys`.

**The test.** `every_table_is_copied_though_no_code_names_it_and_no_row_is_left_unasked` replaces one that demanded the loss.
