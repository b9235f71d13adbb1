-- The index of rooms' logs. All of it is derived in the background, and can be derived again.

-- The stretch of each participation's log that has been indexed.
CREATE TABLE indexed_stretches (
    room INTEGER NOT NULL,
    participation INTEGER NOT NULL,
    low INTEGER NOT NULL,
    high INTEGER NOT NULL,
    PRIMARY KEY (room, participation)
);

-- Events that have been withdrawn or have regained their content, and are to be indexed again.
CREATE TABLE changed_events (
    room INTEGER NOT NULL,
    event BLOB NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room, position, event)
);

-- The rows of the log whose event claims a relation. `was_hidden` is as of their indexing.
CREATE TABLE relations (
    room INTEGER NOT NULL,
    parent BLOB NOT NULL,
    log_index INTEGER NOT NULL,
    rel_type TEXT NOT NULL,
    child BLOB NOT NULL,
    sender TEXT NOT NULL,
    was_hidden INTEGER NOT NULL,
    PRIMARY KEY (room, parent, log_index)
) WITHOUT ROWID;

CREATE INDEX relations_by_type ON relations (room, parent, rel_type, sender, log_index);
CREATE INDEX thread_replies ON relations (room, log_index) WHERE rel_type = 'm.thread';

-- For each whole block of rows: the range of their timestamps, and a Bloom filter of their words.
CREATE TABLE log_blocks (
    room INTEGER NOT NULL,
    number INTEGER NOT NULL,
    earliest INTEGER NOT NULL,
    latest INTEGER NOT NULL,
    words BLOB NOT NULL,
    PRIMARY KEY (room, number)
);

CREATE INDEX log_blocks_by_time ON log_blocks (room, latest, earliest, number);
