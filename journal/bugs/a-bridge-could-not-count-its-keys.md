# A bridge could not count its keys

- **Found by** a model reading other servers' bug reports.
- **How it showed.** `/keys/upload` with `"one_time_keys": null` got 400.
- **Cause.** Go writes an empty map so, and the parser took no `null` there.
- **Fix.** Such a field counts as absent.
- **Test.** `a_bridge_can_count_its_one_time_keys`.
