# A new login under an old device ID lost its messages

**Found by** a model testing clients and bridges.

**How it showed.** Its sends got 200 and never happened.

**The cause.** Transaction IDs outlived their device.

**The fix.** They go with the device, and a to-device digest names the login's family. The same fault in delayed events, and a retry across the upgrade, were mended later.

**The test.** `a_new_login_under_an_old_device_id_loses_no_message`.
