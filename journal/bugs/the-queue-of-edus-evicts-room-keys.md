# What waited for dead servers pushed out keys for one that was restarting

**How it showed.** Once a user had 64 MiB waiting for other servers, their oldest EDUs went, whatever the destination. Changes of devices
went with them.

**Cause.** The queue had a quota for each user, and kept to it by evicting.

**Fix.** The quota is gone. Messages are bounded by their sender's rate, and changes of devices by replacing each other. A quota for each
destination would not do: a request is refused as a whole, so one dead server would keep a room key from all the others.

**Test.** `nothing_is_evicted_however_much_one_user_queues`

**Cost.** What waits for a server that never comes back stays on disk.
