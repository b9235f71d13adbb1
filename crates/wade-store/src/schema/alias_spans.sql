-- When each alias came to its room and, once it has gone, when it went. A bridge that follows it is owed
-- the events in between. Where the first is not known, it is the beginning.
ALTER TABLE aliases ADD COLUMN added INTEGER NOT NULL DEFAULT 0;

ALTER TABLE former_aliases RENAME TO last_removals;
CREATE TABLE former_aliases (
    room_id TEXT NOT NULL,
    alias TEXT NOT NULL,
    added INTEGER NOT NULL,
    removed INTEGER NOT NULL,
    CONSTRAINT former_aliases_by_removal PRIMARY KEY (room_id, removed, alias)
);

INSERT INTO former_aliases SELECT room_id, alias, 0, position FROM last_removals;
DROP TABLE last_removals;
