-- The device that scheduled an event. One that names none is dropped at any logout of its sender.
ALTER TABLE delayed_events ADD COLUMN device_id TEXT;

-- Once an event is sent, only its room has its content, since only there is it redacted or expired.
UPDATE delayed_events SET content = '{}' WHERE outcome LIKE '%"event_id"%';
