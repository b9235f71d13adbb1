# `--reset-passwords` kept a thief's password

**Found by** a tester.

**How it showed.** A password that was set after the backup still worked. A second restore also brought back all that the reset had ended, and a server started on a command that was killed before the reset.

**The cause.** The command reset first, and the ledger was redone over that. A command keeps no ledger, so nothing noted the reset.

**The fix.** The first start does both in [one order](../one-order-for-a-restore.md), and the reset is an entry. No server starts while a command's file is there.

**The test.** `a_reset_removes_a_password_that_only_the_ledger_has`, `a_second_restore_undoes_no_reset_and_keeps_the_passwords_from_after_it` and `no_server_starts_on_a_restore_that_failed_before_it_had_recorded_its_options`.

**The cost.** None that shows.
