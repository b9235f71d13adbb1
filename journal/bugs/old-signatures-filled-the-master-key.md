# Old signatures filled the master key for good

**How it showed.** After about 150 logins no device could sign it.

**Cause.** Signatures outlived their devices.

**Fix.** They are dropped when the next device signs.

**Test.** `the_master_key_keeps_the_signatures_of_those_devices_that_still_exist`.

**Cost.** None.
