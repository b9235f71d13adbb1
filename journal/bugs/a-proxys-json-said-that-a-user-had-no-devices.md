# A proxy's JSON said that a user had no devices

**Found by** a tester.

**How it showed.** A peer's proxy answered 200 with `{"status":"maintenance"}`. `/keys/query` then said, with no failure, that its user had no devices, and went on saying so for an hour. A claim of keys reported no failure either.

**The cause.** Everybody who was asked about began with an empty list, which the answer could only add to.

**The fix.** An answer without `device_keys`, or for a claim `one_time_keys`, is a failure. Only users whom an answer names are cached.

**The test.** `an_answer_that_says_nothing_of_a_users_devices_is_not_taken_to_deny_them`.

**Cost.** An answer is scanned once more. A server that leaves out users without devices is asked about them each time.
