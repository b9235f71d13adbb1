-- How far the stream had come at some times of this server's clock, in milliseconds since 1970.
CREATE TABLE stream_times (position INTEGER PRIMARY KEY, time INTEGER NOT NULL);

-- Events that a redaction names, and whose content has not been erased yet.
CREATE TABLE erasures (
    room INTEGER NOT NULL,
    position INTEGER NOT NULL,
    target BLOB NOT NULL,
    PRIMARY KEY (room, position, target)
) WITHOUT ROWID;

INSERT INTO erasures SELECT DISTINCT key / 1099511627776, 0, target FROM redactions;

CREATE INDEX redactions_by_key ON redactions (key);
CREATE INDEX relations_by_row ON relations (room, log_index);
