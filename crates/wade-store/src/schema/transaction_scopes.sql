-- Whether a device's transactions are filed under its family of tokens. Those of older devices are not.
ALTER TABLE devices ADD COLUMN is_scoped_by_family INTEGER NOT NULL DEFAULT 0;
