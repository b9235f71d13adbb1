# A bridge got what was redacted during its outage

- **Found by** a model testing bridges and moderation.
- **How it showed.** A bridge that came back from answering 500 was given a message that had been redacted meanwhile.
- **Cause.** A transaction was saved as a finished body, and sent as it was however long it had waited.
- **Fix.** Before each attempt, redactions are applied to its events, their `prev_content`, reasons and invite previews, and a denied server's items are left out. The saved copy is replaced.
- **Test.** `a_bridge_is_not_given_what_was_redacted_during_its_outage`, `a_transaction_that_waits_loses_every_copy_of_what_is_redacted_meanwhile`.
- **Cost.** A look-up for each event at each attempt. A repeat can have less in it than the first attempt had. Under a new ID, a bridge whose answer was lost would take the other events twice.
