-- All that the key ring holds of one server, as JSON.
CREATE TABLE server_keys (server_name TEXT PRIMARY KEY, held TEXT NOT NULL);

-- How far along a room's outbox each peer has taken what it is entitled to.
CREATE TABLE delivery_cursors (
    room_id TEXT NOT NULL,
    server_name TEXT NOT NULL,
    taken INTEGER NOT NULL,
    PRIMARY KEY (room_id, server_name)
) WITHOUT ROWID;
