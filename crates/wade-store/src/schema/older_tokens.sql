-- Synapse lets a device have several access tokens. An imported one that is not the newest works for as long
-- as the device's `login` is this one, and until its `expiry`, if it has one.
ALTER TABLE retired_tokens ADD COLUMN login BLOB;
ALTER TABLE retired_tokens ADD COLUMN expiry INTEGER;
