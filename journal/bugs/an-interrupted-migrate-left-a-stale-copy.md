# An interrupted migrate left a stale copy

**Found by** a model testing the operator's tools.

**How it showed.** The command refused to run again, and the server later started on the copy, without what SQLite had acknowledged since.

**The cause.** The commit in PostgreSQL and the rename of the file each made one side usable or not, so between them both were usable.

**The fix.** The copy is marked as unfinished until the file has been renamed. Nothing serves such a copy, and the command replaces it. For copies without the mark, no server starts on PostgreSQL beside a `wade.sqlite`.

**Test.** `a_move_that_ends_before_its_rename_is_made_anew_and_nobody_serves_its_copy` and `a_move_that_ends_after_its_rename_is_finished_by_the_next`.
