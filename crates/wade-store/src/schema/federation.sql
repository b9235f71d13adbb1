-- All that the key ring holds of one server, as JSON.
CREATE TABLE server_keys (server_name TEXT PRIMARY KEY, held TEXT NOT NULL);

-- How far along a room's outbox its peers are. One event moves them all, so they share a row.
CREATE TABLE delivery_cursors (room_id TEXT PRIMARY KEY, cursors BLOB NOT NULL);

-- Events that were acknowledged to a peer, and cannot be checked until a key turns up.
CREATE TABLE parked (
    hash BLOB NOT NULL,
    origin TEXT NOT NULL,
    room_id TEXT NOT NULL,
    since INTEGER NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (hash, origin)
);
