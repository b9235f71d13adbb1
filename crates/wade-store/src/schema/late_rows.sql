-- The commits that make a sync `limited`, because events were shown that no timeline has.
-- `first_row` is the earliest of their rows in the log.
CREATE TABLE gap_notices (
    room INTEGER NOT NULL,
    position INTEGER NOT NULL,
    first_row INTEGER NOT NULL,
    PRIMARY KEY (room, position)
) WITHOUT ROWID;

-- Rows of the log that were hidden, and are shown from `position` on.
CREATE TABLE reinstatements (
    room INTEGER NOT NULL,
    position INTEGER NOT NULL,
    log_index INTEGER NOT NULL,
    PRIMARY KEY (room, position, log_index)
) WITHOUT ROWID;
