# An import repeated to-device messages

**Found by** a model testing the operator's tools.

**How it showed.** A client's first sync had the messages of its last sync with Synapse.

**The cause.** Synapse deletes them only at the next sync, and we ignored that part of its token.

**The fix.** They keep Synapse's numbers, and either kind of its tokens acknowledges them.

**Test.** `a_sliding_sync_is_not_given_the_messages_that_synapse_gave_its_device`, and the story `an_import_repeats_no_to_device_message_that_a_client_has_had`.
