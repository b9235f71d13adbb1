# A refused item kept back an outage's events

- **Found by** a model testing bridges and moderation.
- **How it showed.** After an outage and a restart, a bridge got nothing until the next message, which then came first.
- **Cause.** Only the first suspect was tried again, and each start made an old refused item the first. The hourly retry also waited for news.
- **Fix.** Which items are to blame is saved. All suspects are tried in order after a ping, or when there is nothing else to send.
- **Test.** `a_refused_item_keeps_back_no_event_of_an_outage`, `an_outage_that_begins_with_bad_events_ends_in_order`.
