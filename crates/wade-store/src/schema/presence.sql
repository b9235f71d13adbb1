-- `status` is a JSON string, since it may have a NUL. `exchanged` is in milliseconds since 1970.
ALTER TABLE seen_users ADD COLUMN state TEXT NOT NULL DEFAULT 'offline';
ALTER TABLE seen_users ADD COLUMN status TEXT;
ALTER TABLE seen_users ADD COLUMN exchanged INTEGER NOT NULL DEFAULT 0;
