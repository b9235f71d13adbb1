-- The stretch of a room's outbox that a plain peer was pushed in haste, and has yet to show that it has stored.
CREATE TABLE pushed_backlogs (
    room_id TEXT NOT NULL,
    destination TEXT NOT NULL,
    start_index INTEGER NOT NULL,
    end_index INTEGER NOT NULL,
    PRIMARY KEY (room_id, destination)
);
