# A standby took over with its old settings

**Found by** a tester.

**How it showed.** A server was denied in both processes' settings, and both had SIGHUP. At the takeover the standby sent it what had been said since. Likewise it ended the logins of a bridge that a reload had added.

**The cause.** The standby assembled the server from the settings of its start, which began delivery and enrolled the bridges. Only then did it look at the signal.

**The fix.** A process reads its settings whenever it has the signal, also while it stands by, and the server is assembled from the last good ones. To read them only at the takeover would have lost a denial to a later slip in the file, and told nobody of that until then.

**The test.** `a_standby_takes_over_without_contacting_a_server_that_a_reload_has_denied` and `a_standby_takes_over_with_the_bridges_of_its_last_good_reload`.

**The cost.** None.
