-- Events that a peer was told we have, and that their room is not ready for. They are given to it
-- in the order of `place`. `number` counts the rows of all rooms, and `size` is what `origin` is charged.
CREATE TABLE spool (
    room INTEGER NOT NULL,
    place INTEGER NOT NULL,
    number INTEGER NOT NULL,
    origin TEXT NOT NULL,
    size INTEGER NOT NULL,
    record BLOB NOT NULL,
    PRIMARY KEY (room, place, number)
);
