# `wade restored` as root turned off the check for lost commits

**Found by** a model testing the operator's tools.

**How it showed.** A one-time key was handed out twice.

**The cause.** `last-commit` belonged to root.

**The fix.** It is made for the folder's owner, and a server replaces one that it cannot open.

**Test.** The story `lost_commits_are_noticed_after_restored_was_run_as_root`.
