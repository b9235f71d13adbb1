-- The last access and refresh tokens that newer ones have replaced, for each device that is still
-- logged in. They open nothing, but whoever shows one must not be told to discard the device's keys.
CREATE TABLE retired_tokens (
    token_hash BLOB PRIMARY KEY,
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    position INTEGER NOT NULL
);

CREATE INDEX retired_tokens_by_device ON retired_tokens (user_id, device_id, position);
