-- Where the run began that asked for it. No server has run on the database since.
ALTER TABLE precautions ADD COLUMN since INTEGER;

-- What a restoring command has found in its ledger, for whichever process starts first.
CREATE TABLE pending_entries (number INTEGER PRIMARY KEY, line TEXT NOT NULL);
