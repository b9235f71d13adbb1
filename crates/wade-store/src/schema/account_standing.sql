ALTER TABLE accounts ADD COLUMN is_locked INTEGER NOT NULL DEFAULT 0;
-- From the rates of changes and invites.
ALTER TABLE accounts ADD COLUMN is_exempt INTEGER NOT NULL DEFAULT 0;
-- The user's messages are only for those who were in the room when they were sent.
ALTER TABLE accounts ADD COLUMN is_erased INTEGER NOT NULL DEFAULT 0;
-- In milliseconds since 1970, or 0 if it is not known.
ALTER TABLE accounts ADD COLUMN created INTEGER NOT NULL DEFAULT 0;
