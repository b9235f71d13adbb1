-- State events that got their content at `position`, or may have been redacted there. A sync gives them again.
CREATE TABLE content_changes (
    room INTEGER NOT NULL,
    event BLOB NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room, position, event)
) WITHOUT ROWID;
