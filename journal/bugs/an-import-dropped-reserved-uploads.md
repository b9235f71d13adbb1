# An import dropped reserved uploads

**Found by** a model testing the operator's tools.

**How it showed.** A user reserved a URI on Synapse and sent the message that names it. After the move the upload got 404.

**Cause.** The import skipped media without a length, and did not report them.

**Fix.** They become reservations, which end when Synapse's `unused_expiration_time` says. The report lists those that have expired.

**Test.** `an_upload_that_was_reserved_before_an_import_can_be_made` and `a_reservation_lasts_as_long_as_synapse_has_promised`.
