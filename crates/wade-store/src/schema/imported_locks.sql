-- Imports used to mark as deactivated the accounts that Synapse had only shut out. They are locked
-- instead, or they would leave their rooms. One that was really deactivated since has neither a
-- password, a profile nor a device.
UPDATE accounts SET is_deactivated = 0, is_locked = 1
WHERE is_deactivated = 1
    AND (COALESCE(password_hash, displayname, avatar_url) IS NOT NULL
        OR user_id IN (SELECT user_id FROM devices))
    AND user_id IN (
        SELECT REPLACE(REPLACE(REPLACE(REPLACE(subject,
            ' (a guest)', ''), ' (locked)', ''), ' (not approved)', ''), ' (expired)', '')
        FROM import_notes WHERE reason = 'accounts that are now deactivated'
    );
