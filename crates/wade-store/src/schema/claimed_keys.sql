-- Digests of each device's last one-time keys that were claimed, so that an upload which is repeated
-- does not bring one back.
CREATE TABLE claimed_keys (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    number INTEGER NOT NULL,
    digest BLOB NOT NULL,
    PRIMARY KEY (user_id, device_id, number)
);
