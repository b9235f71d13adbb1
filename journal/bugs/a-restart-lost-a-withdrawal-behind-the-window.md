# A restart lost a withdrawal behind the window

**How it showed.** A client of sliding sync had been shown an event, which was withdrawn while the room was behind its window. It synced, the server restarted, and no redaction ever came.
And a client whose connection had once been forgotten was told of the withdrawals since then in a room that its user joined only later, with their senders.

**The cause.** What a room behind the window was owed was known only in memory. A connection [that was resumed](sliding-sync-took-a-room-for-sent.md) took every room for one that the client might have.

**The fix.** A listed room that the client may have is sent as soon as it has a withdrawal, wherever the window is. A room that the user was never in before the connection was forgotten has no notices when it first comes.

**The tests.** `a_sliding_sync_is_told_of_a_withdrawal_behind_its_window_though_a_restart_has_come_between`, `a_resumed_sliding_sync_is_told_of_no_withdrawal_from_before_its_user_joined`.

**The cost.** Such a room comes once from outside the window. Each answer looks up the withdrawals of each room behind the window that has changed.

**What is left.** A room that is in no list, or is held back for want of full state, still waits, and a restart then loses the notice. So does one that its user had left and was invited to again. A client that gives up its `pos` is told of none.
Such a room comes `initial`, which tells a client to replace what it has.
