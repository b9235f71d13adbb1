# A command began the wait after a restore

**Found by** a model reviewing a fix.

**How it showed.** After a second `wade rotate-key`, the wait for peers could be over before the server had started.

**The cause.** The wait counts from the run after the one that noted the restore, and a command that commits is a run.

**The fix.** Such a command notes the restore again.

**Test.** `a_command_after_a_restore_does_not_begin_the_wait_for_peers`.
