-- The rows of rooms' logs that may mention one of our users, or in which one spoke, under each name
-- by which they may be sought. Like the rest of the index, it is derived in the background.
CREATE TABLE mentions (
    room INTEGER NOT NULL,
    name TEXT NOT NULL,
    log_index INTEGER NOT NULL,
    PRIMARY KEY (room, name, log_index)
) WITHOUT ROWID;

CREATE INDEX mentions_by_row ON mentions (room, log_index);
