-- For how many milliseconds a delayed event is to be sticky, if at all.
ALTER TABLE delayed_events ADD COLUMN sticky_for INTEGER;
