-- Rows of the log that `/messages` shows earlier than they came: just before the row `anchor`.
-- A row that has moved several times has a record for each. `position` is when the move took effect.
CREATE TABLE moved_rows (
    room INTEGER NOT NULL,
    log_index INTEGER NOT NULL,
    anchor INTEGER NOT NULL,
    depth INTEGER NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room, log_index, anchor)
) WITHOUT ROWID;

CREATE INDEX moved_rows_in_order ON moved_rows (room, anchor, depth, log_index);
