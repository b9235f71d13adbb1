-- The messages that wait for each local device, in the order of `number`. A sync shows those up
-- to its own position. `source` names the quota that a message counts against, and `total` is the
-- bytes that this source has sent the device up to and including it.
CREATE TABLE to_device (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    number INTEGER NOT NULL,
    source TEXT NOT NULL,
    total INTEGER NOT NULL,
    json TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, device_id, number)
);

CREATE INDEX to_device_by_source ON to_device (user_id, device_id, source, total);

-- Digests of the IDs of the last messages from each source, by which a repeat is recognized.
CREATE TABLE to_device_ids (
    source TEXT NOT NULL,
    digest BLOB NOT NULL,
    number INTEGER NOT NULL,
    PRIMARY KEY (source, digest)
);

CREATE INDEX to_device_ids_by_number ON to_device_ids (source, number);
