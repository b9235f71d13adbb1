-- The edit that the reporter was shown in place of the event, if any.
ALTER TABLE reports ADD COLUMN edit_id TEXT;
