-- The users whose device lists have been given to a stranger that is not in `device_list_readers`.
CREATE TABLE lists_with_unrecorded_readers (user_id TEXT PRIMARY KEY);

INSERT INTO lists_with_unrecorded_readers
    SELECT user_id FROM device_list_readers WHERE is_stranger <> 0 GROUP BY user_id HAVING COUNT(*) >= 16;
