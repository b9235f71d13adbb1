# A logged-out thief acted through a delayed event

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** After `/logout/all` he sent scheduled power levels by their ID.
- **Cause.** Delayed events outlived their device.
- **Fix.** Each names its device, and is deleted with it. The cost: a caller who logs out in mid-call loses their scheduled leave.
- **Test.** `a_logged_out_thief_cannot_act_through_a_delayed_event`.
