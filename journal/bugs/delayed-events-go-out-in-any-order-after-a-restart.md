# Delayed events went out in any order

- **Found by** a model testing clients.
- **How it showed.** Ten messages were shuffled after a restart.
- **Cause.** All that were due were sent at once.
- **Fix.** In its room, each waits for the earlier ones of its sender, and for those that set the same state.
- **Test.** `delayed_events_go_out_in_order_after_a_restart`.
