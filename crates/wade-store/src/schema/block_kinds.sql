-- For a whole block of a log's rows: a Bloom filter of their types and senders, and of whether one has a URL.
-- The blocks that earlier builds have indexed lack it, and are read.
CREATE TABLE block_kinds (
    room INTEGER NOT NULL,
    number INTEGER NOT NULL,
    kinds BLOB NOT NULL,
    PRIMARY KEY (room, number)
) WITHOUT ROWID;
