-- The hash of the first access token of a device's latest login. A refresh does not change it.
ALTER TABLE devices ADD COLUMN login BLOB;
