# An import from Synapse undid some redactions

**How it showed.** Content that Synapse hid was shown again, if the redaction had soft-failed or lay in purged history.

**The cause.** Wade counts only a redaction that is shown, and Synapse any that it has not rejected.

**The fix.** The import marks each redaction that was in force in Synapse, and a marked one counts whatever our own rules say. The target is stored
whole and erased in the usual way, since a copy without its content would be fetched again, and power levels must stay whole.

**The test.** `what_synapse_showed_redacted_stays_redacted`.

**The cost.** One small record for each imported redaction, and one more look-up when a redacted event is read.

**A server that was imported earlier.** A soft-failed redaction has a hidden row, and Synapse's rule can be worked out from its auth events, so the upgrade marks those. One in purged history was never copied.
To run the import again erases its target (`a_second_run_of_the_import_erases_what_the_first_has_left_unredacted`).
