-- The spelling that was confirmed, to which mail goes. Where it is set, `address` is case-folded.
ALTER TABLE emails ADD COLUMN mailbox TEXT;
