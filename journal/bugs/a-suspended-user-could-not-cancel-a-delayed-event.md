# A suspended user could not cancel a delayed event

**Found by** a model reading the code.

**How it showed.** Under the unstable paths, a cancellation that was named in the body got 403, and a restart that was named in the path got 200.

**The cause.** The guard went by the path, and knew only the stable one.

**The fix.** The scheduler decides by the action, whichever way it came.

**The test.** `a_suspended_user_cancels_a_delayed_event_in_every_form_and_sends_none`.
