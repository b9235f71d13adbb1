-- A row can move back among those with the same anchor, so `depth` joins the key. It is now a rank.
ALTER TABLE moved_rows RENAME TO earlier_moves;
DROP INDEX moved_rows_in_order;
CREATE TABLE moved_rows (
    room INTEGER NOT NULL,
    log_index INTEGER NOT NULL,
    anchor INTEGER NOT NULL,
    rank INTEGER NOT NULL,
    position INTEGER NOT NULL,
    CONSTRAINT moved_rows_by_row PRIMARY KEY (room, log_index, anchor, rank)
) WITHOUT ROWID;

INSERT INTO moved_rows SELECT room, log_index, anchor, depth, position FROM earlier_moves;
DROP TABLE earlier_moves;
CREATE INDEX moved_rows_in_order ON moved_rows (room, anchor, rank, log_index);
