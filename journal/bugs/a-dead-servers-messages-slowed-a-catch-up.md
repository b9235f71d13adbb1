# A dead server's messages slowed a catch-up a hundredfold

**Found by** a tester.

**How it showed.** With no notary, a server joined during our outage, wrote a fifth of 7,500 messages, and died. We were level after 239 s, against under a second with that server alive.

**Cause.** Each pulled page waited a second for the key. Its keyless messages were only queued, so the room had each fetched again by itself to learn its parents, at about fourteen a second.
Once 500 were queued, the queue refused each page, and the pull began again.

**Fix.** A page does not wait for a key that has just been sought in vain. The room is given the parents of its keyless messages, which their IDs fix, before it is given their children.
Such messages are left out of a full queue, since the room seeks each that it has passed. Changes of state go the way that they did.

**Test.** `a_dead_servers_messages_in_a_backlog_are_passed_without_asking_for_each`.

**Cost.** One more call of the writer for a page that has such messages, and their parents in memory for the last four pages.
