# A newcomer fetched redacted state back

**Found by** a model testing the fix for stripped copies.

**How it showed.** The resident gave a newcomer the topic redacted. The newcomer then got its text from a member that had missed the redaction, and showed it for good.

**The cause.** Any one whole copy won, and the redaction lay before the join, where only a scroll fetches it.

**The fix.** For state from before our join, the event's own server is asked first. If that has it stripped, nobody else is asked, unless the rules need its content or it is an ACL.
If such state does come whole, the last 2,000 events of history are fetched, with any redaction among them.

**The tests.** The stories `a-newcomer-takes-no-redacted-topic-from-a-witness` and `a-newcomer-takes-no-redacted-topic-from-synapse`.

**A second fix.** The event's own server may be gone, or have missed the redaction too. So if a witness has such state stripped, another's whole copy is not taken until the history since then is here and has no redaction.
That history is fetched however long it is, and the state is flagged meanwhile. If it is lost or has expired, the event passes for redacted. The price is that a witness which blanks old state can have us fetch that history.
The tests are `a_newcomer_shows_no_redacted_topic_though_its_own_server_has_missed_the_redaction` and `a_topic_that_only_a_witness_has_blanked_is_shown_once_history_has_no_redaction`.

**A third.** A whole copy that comes unasked [is withheld](../withheld-state.md).
