-- The public receipts of our users that a peer has yet to take. `position` is the receipt's own.
CREATE TABLE owed_receipts (
    destination TEXT NOT NULL,
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    thread TEXT NOT NULL,
    time INTEGER NOT NULL,
    event_id TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (destination, room_id, user_id, thread)
);

CREATE INDEX owed_receipts_by_position ON owed_receipts (destination, position);
