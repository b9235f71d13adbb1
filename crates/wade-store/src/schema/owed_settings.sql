-- Set from before a join until the settings have followed, so that a crash does not leave them behind.
ALTER TABLE carried_settings ADD COLUMN is_owed INTEGER NOT NULL DEFAULT 0;
