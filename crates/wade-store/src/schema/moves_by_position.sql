-- Whoever has compared the places of some rows asks which of them have moved since.
CREATE INDEX moved_rows_by_position ON moved_rows (room, position);
