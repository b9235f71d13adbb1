# A new login under an old device ID lost its messages

**Found by** a model testing clients and bridges.

**How it showed.** Its sends got 200 and never happened.

**The cause.** Transaction IDs outlived their device.

**The fix.** They go with the device, and a to-device digest names the login's family. Still open: delayed events have the same fault, and a to-device request that is retried across the upgrade comes twice.

**The test.** `a_new_login_under_an_old_device_id_loses_no_message`.
