-- A purge used to leave some marks behind, which gave a way into the room once it was joined again.
UPDATE memberships SET departure = NULL WHERE room_id IN (SELECT room_id FROM purged_rooms);
