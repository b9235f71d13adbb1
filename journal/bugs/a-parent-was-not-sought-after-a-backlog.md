# A parent was not sought after a backlog

**How it showed.** A restarted server took a page of 500 events, and then showed nothing for three seconds.

**The cause.** One slow batch makes a room count as behind for that long, and meanwhile it neither asks for a parent nor passes one.

**The fix.** The last page of a pull ends that, unless the room is overloaded.

**The test.** `the_last_page_ends_a_backlog_but_not_a_long_overload`.

**The cost.** None.
