-- When each stranger last sent a message, in milliseconds since the Unix epoch.
ALTER TABLE to_device_strangers ADD COLUMN time INTEGER NOT NULL DEFAULT 0;
