# A server did not start on a disk that had filled while it was stopped

**Found by** a model testing disks.

**How it showed.** It ended with "disk I/O error".

**The cause.** A clean stop deleted the log's index, and SQLite reads nothing without one.

**The fix.** The file stays. If it still cannot be had, the error says that the disk is full.

**Test.** The story `a_restart_on_a_full_disk_gives_no_bare_io_error`.
