# An import showed messages that Synapse hid

**How it showed.** Messages of erased users, those redacted with a ban, and those past their own date or a retention policy were shown
again.

**Cause.** Synapse hides them when it reads them, and keeps their content.

**Fix.** The import erases their content, as retention does, so that no peer's copy brings it back.

**Test.** `what_synapse_hid_as_expired_stays_hidden`, `what_synapse_hid_with_a_ban_or_a_retention_policy_is_erased`.

**Cost.** Those who were in the room lose an erased user's messages too. Nothing that comes or falls due after the import is hidden.
