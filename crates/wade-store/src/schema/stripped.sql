-- Events that `origin` gave us without their content, which is still being sought.
CREATE TABLE stripped (
    hash BLOB NOT NULL,
    origin TEXT NOT NULL,
    room_id TEXT NOT NULL,
    since INTEGER NOT NULL,
    PRIMARY KEY (hash, origin)
);
