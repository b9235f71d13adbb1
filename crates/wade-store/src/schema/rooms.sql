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

-- The named tables. Like the buffered tables below, they lack what is still in `recent`.
-- What a room's writer needs in order to carry on after a restart.
CREATE TABLE room_notes (
    room INTEGER NOT NULL,
    name BLOB NOT NULL,
    record BLOB NOT NULL,
    PRIMARY KEY (room, name)
) WITHOUT ROWID;

-- Events that were acknowledged to a peer, and still wait for others.
CREATE TABLE pending (
    room INTEGER NOT NULL,
    name BLOB NOT NULL,
    record BLOB NOT NULL,
    PRIMARY KEY (room, name)
);

-- The buffered tables. A block holds one record, or a few with neighbouring numbers.
CREATE TABLE events (key INTEGER PRIMARY KEY, block BLOB NOT NULL);
CREATE TABLE event_hashes (key INTEGER PRIMARY KEY, block BLOB NOT NULL);
CREATE TABLE standings (key INTEGER PRIMARY KEY, block BLOB NOT NULL);
CREATE TABLE state_nodes (key INTEGER PRIMARY KEY, block BLOB NOT NULL);
CREATE TABLE marks (key INTEGER PRIMARY KEY, block BLOB NOT NULL);
-- Its places are too wide to share an integer with the room.
CREATE TABLE log (
    room INTEGER NOT NULL,
    number INTEGER NOT NULL,
    block BLOB NOT NULL,
    PRIMARY KEY (room, number)
) WITHOUT ROWID;

-- Events by the first four bytes of their hash. It is sure to have only the first so many events
-- of each room, and `swept` says how many.
CREATE TABLE event_ids (
    fingerprint INTEGER NOT NULL,
    key INTEGER NOT NULL,
    PRIMARY KEY (fingerprint, key)
) WITHOUT ROWID;

CREATE TABLE swept (room INTEGER PRIMARY KEY, events INTEGER NOT NULL);

-- Some of the state events that cite an event, for searching the auth graph upwards.
CREATE TABLE citers (
    key INTEGER NOT NULL,
    last INTEGER NOT NULL,
    steps_back BLOB NOT NULL,
    PRIMARY KEY (key, last)
) WITHOUT ROWID;

-- A redaction may come before its target, and may be withdrawn, so it is applied when reading.
CREATE TABLE redactions (
    target BLOB NOT NULL,
    key INTEGER NOT NULL,
    PRIMARY KEY (target, key)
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
