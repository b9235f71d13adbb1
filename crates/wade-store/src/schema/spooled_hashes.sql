-- So that a peer that asks for a spooled event is not told that we lack it.
ALTER TABLE spool ADD COLUMN hash BLOB;
CREATE INDEX spool_by_hash ON spool (hash);
