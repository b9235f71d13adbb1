-- Ages are measured in counted time, which does not jump with the system's date.
ALTER TABLE stream_times ADD COLUMN counted INTEGER NOT NULL DEFAULT 0;
UPDATE stream_times SET counted = time;

-- The latest count, with the machine's boot ID and its uptime then, in milliseconds. One row at most.
CREATE TABLE clock_reading (counted INTEGER PRIMARY KEY, boot TEXT, uptime INTEGER);
