# A newcomer fetched redacted state back

**Found by** a model testing the fix for stripped copies.

**How it showed.** The resident gave a newcomer the topic redacted. The newcomer then got its text from a member that had missed the redaction, and showed it for good.

**The cause.** Any one whole copy won, and the redaction lay before the join, where only a scroll fetches it.

**The fix.** For state from before our join, the event's own server is asked first. If that has it stripped, nobody else is asked, unless the rules need its content or it is an ACL.
If such state does come whole, the last 2,000 events of history are fetched, with any redaction among them.

**The tests.** The stories `a-newcomer-takes-no-redacted-topic-from-a-witness` and `a-newcomer-takes-no-redacted-topic-from-synapse`.

**What is left.** If the event's own server is gone or has missed the redaction too, and that is further back, the text is shown until somebody scrolls there.
`a_newcomer_shows_no_redacted_topic_though_its_own_server_has_missed_the_redaction` is expected to fail.
