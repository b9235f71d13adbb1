-- The latest receipt of each user, of each type, in each thread of a room.
CREATE TABLE receipts (
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    is_private INTEGER NOT NULL,
    -- Empty for an unthreaded receipt, `main`, or the ID of a thread's root.
    thread TEXT NOT NULL,
    event_id TEXT NOT NULL,
    -- NULL for another server's receipt of an event that is not in our log.
    log_index INTEGER,
    time INTEGER NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, room_id, is_private, thread)
);

CREATE INDEX receipts_by_room ON receipts (room_id, is_private, position);
CREATE INDEX receipts_by_user ON receipts (user_id, position);
