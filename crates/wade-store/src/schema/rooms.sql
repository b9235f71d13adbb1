-- A column named `key` is a room's number and a number within that room, in one integer, so
-- that a room's rows lie together and need no second index.

-- A row exists from the first attempt to join. Until one succeeds the version is only a
-- resident's claim, so attempts that disagree about it each get their own.
CREATE TABLE rooms (
    room INTEGER PRIMARY KEY,
    room_id TEXT NOT NULL,
    version TEXT NOT NULL,
    UNIQUE (room_id, version)
);

-- What a room's writer needs in order to carry on after a restart.
CREATE TABLE room_notes (
    room INTEGER NOT NULL,
    name TEXT NOT NULL,
    note BLOB NOT NULL,
    PRIMARY KEY (room, name)
) WITHOUT ROWID;

CREATE TABLE events (
    key INTEGER PRIMARY KEY,
    hash BLOB NOT NULL,
    summary BLOB NOT NULL,
    json TEXT NOT NULL
);

-- Only the first eight bytes of the hash, which keeps the one randomly ordered index small.
CREATE TABLE event_ids (
    prefix INTEGER NOT NULL,
    key INTEGER NOT NULL,
    PRIMARY KEY (prefix, key)
) WITHOUT ROWID;

-- Which state events cite which, for searching the auth graph upwards.
CREATE TABLE auth_edges (
    key INTEGER NOT NULL,
    citer INTEGER NOT NULL,
    PRIMARY KEY (key, citer)
) WITHOUT ROWID;

CREATE TABLE standings (key INTEGER PRIMARY KEY, standing BLOB NOT NULL);

CREATE TABLE state_nodes (key INTEGER PRIMARY KEY, node BLOB NOT NULL);

-- A redaction may come before its target, and may be withdrawn, so it is applied when reading.
CREATE TABLE redactions (
    target BLOB NOT NULL,
    key INTEGER NOT NULL,
    PRIMARY KEY (target, key)
) WITHOUT ROWID;

-- Events that were acknowledged to a peer, and still wait for others.
CREATE TABLE pending (
    room INTEGER NOT NULL,
    hash BLOB NOT NULL,
    origin TEXT NOT NULL,
    intact INTEGER NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (room, hash)
);

CREATE TABLE log (
    room INTEGER NOT NULL,
    place INTEGER NOT NULL,
    event INTEGER NOT NULL,
    display INTEGER NOT NULL,
    state BLOB NOT NULL,
    PRIMARY KEY (room, place)
) WITHOUT ROWID;

-- How far each room had come at each stream position at which it changed.
CREATE TABLE marks (
    room INTEGER NOT NULL,
    mark BLOB NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room, position)
) WITHOUT ROWID;

CREATE TABLE withdrawals (
    room INTEGER NOT NULL,
    event_id TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room, position, event_id)
) WITHOUT ROWID;

CREATE TABLE memberships (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    membership BLOB NOT NULL,
    event_id TEXT,
    outside TEXT,
    departure BLOB,
    position INTEGER NOT NULL,
    -- The `position` of the membership that the user forgot, so that the next is not forgotten.
    forgotten INTEGER,
    PRIMARY KEY (user_id, room_id)
);

CREATE TABLE client_transactions (
    key INTEGER PRIMARY KEY,
    room INTEGER NOT NULL,
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    scope TEXT NOT NULL,
    transaction_id TEXT NOT NULL,
    UNIQUE (room, user_id, device_id, scope, transaction_id)
);

CREATE TABLE outbox (key INTEGER PRIMARY KEY, event INTEGER NOT NULL);

CREATE TABLE audience (
    room INTEGER NOT NULL,
    server_name TEXT NOT NULL,
    spans BLOB NOT NULL,
    PRIMARY KEY (room, server_name)
) WITHOUT ROWID;
