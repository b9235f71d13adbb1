-- All that the key ring holds of one server, as JSON.
CREATE TABLE server_keys (server_name TEXT PRIMARY KEY, held TEXT NOT NULL);

-- How far along a room's outbox each peer has taken what it is entitled to.
CREATE TABLE delivery_cursors (
    room_id TEXT NOT NULL,
    server_name TEXT NOT NULL,
    taken INTEGER NOT NULL,
    PRIMARY KEY (room_id, server_name)
) WITHOUT ROWID;

-- Events that were acknowledged to a peer, and cannot be checked until a key turns up.
CREATE TABLE parked (
    hash BLOB NOT NULL,
    origin TEXT NOT NULL,
    room_id TEXT NOT NULL,
    since INTEGER NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (hash, origin)
);
