-- The rooms that were purged after this copy was made, and that nobody sees until the operator has chosen.
CREATE TABLE closed_rooms (room INTEGER PRIMARY KEY, room_id TEXT NOT NULL);

-- What `memberships` had from those rooms' graphs.
CREATE TABLE closed_memberships (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    membership BLOB NOT NULL,
    event_id TEXT,
    departure BLOB,
    is_forgotten INTEGER NOT NULL,
    PRIMARY KEY (room_id, user_id)
);
