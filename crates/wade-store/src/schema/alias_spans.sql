-- When each alias came to its room and, once it has gone, when it went. A bridge that follows it is owed
-- the events in between. Where the first is not known, it is the beginning.
ALTER TABLE aliases ADD COLUMN added INTEGER NOT NULL DEFAULT 0;

CREATE TABLE alias_spans (
    room_id TEXT NOT NULL,
    alias TEXT NOT NULL,
    added INTEGER NOT NULL,
    removed INTEGER NOT NULL,
    PRIMARY KEY (room_id, removed, alias)
);

INSERT INTO alias_spans SELECT room_id, alias, 0, position FROM former_aliases;
DROP TABLE former_aliases;
