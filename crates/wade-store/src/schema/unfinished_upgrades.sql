-- The new room of each upgrade whose tombstone may not have been sent.
CREATE TABLE unfinished_upgrades (
    room_id TEXT NOT NULL PRIMARY KEY,
    predecessor TEXT NOT NULL,
    user_id TEXT NOT NULL
);
