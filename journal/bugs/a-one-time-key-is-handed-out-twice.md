# A one-time key was handed out twice

**How it showed.** The answer to an upload was lost, a key was claimed, and the device repeated the upload.

**Cause.** An upload was compared only with the unclaimed keys.

**Fix.** Digests of each device's last 500 claimed keys are kept, and those keys are passed over.

**Test.** `a_repeated_upload_does_not_bring_back_a_key_that_was_claimed`

**Cost.** A new table, `claimed_keys`.
