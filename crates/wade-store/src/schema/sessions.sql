ALTER TABLE accounts ADD COLUMN is_admin INTEGER NOT NULL DEFAULT 0;
-- A deactivated account keeps its row, so that nobody else can take its user ID.
ALTER TABLE accounts ADD COLUMN is_deactivated INTEGER NOT NULL DEFAULT 0;

-- Times are in milliseconds since 1970. Only a device with a refresh token has an expiry. The
-- previous refresh token works until the new tokens are used, in case the client never got them.
ALTER TABLE devices ADD COLUMN last_seen INTEGER NOT NULL DEFAULT 0;
ALTER TABLE devices ADD COLUMN last_address TEXT;
ALTER TABLE devices ADD COLUMN token_expiry INTEGER;
ALTER TABLE devices ADD COLUMN refresh_hash BLOB;
ALTER TABLE devices ADD COLUMN previous_refresh_hash BLOB;

CREATE INDEX devices_by_refresh_hash ON devices (refresh_hash);
CREATE INDEX devices_by_previous_refresh_hash ON devices (previous_refresh_hash);
