-- The last leave or ban that reached the user outside the room's graph, and where in the stream.
ALTER TABLE memberships ADD COLUMN outside_exit TEXT;
ALTER TABLE memberships ADD COLUMN outside_exit_position INTEGER;
