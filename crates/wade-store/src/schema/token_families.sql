-- Every token that a device is given names its family, which lasts until the device is logged out. That
-- opens nothing, but whoever shows such a token must not be told to discard the device's keys.
ALTER TABLE devices ADD COLUMN family BLOB;
UPDATE devices SET family = token_hash;
CREATE INDEX devices_by_family ON devices (family);

-- From here on, `retired_tokens` has only those that name none: an earlier build's, and imported ones.
INSERT INTO retired_tokens SELECT token_hash, user_id, device_id, 0 FROM devices
    WHERE token_hash IS NOT NULL ON CONFLICT DO NOTHING;
INSERT INTO retired_tokens SELECT refresh_hash, user_id, device_id, 0 FROM devices
    WHERE refresh_hash IS NOT NULL ON CONFLICT DO NOTHING;
