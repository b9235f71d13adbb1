-- A message for several of a user's devices is kept once. Their rows in `to_device` name it in
-- `body`, and have an empty `json`. From here on, a row's `total` is the size of that message alone.
CREATE TABLE to_device_bodies (
    user_id TEXT NOT NULL,
    body BLOB NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (user_id, body)
);

ALTER TABLE to_device ADD COLUMN body BLOB;

CREATE INDEX to_device_by_body ON to_device (user_id, body);
