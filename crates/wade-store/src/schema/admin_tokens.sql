-- The hashes of the registration tokens that have made an admin. Each may do so once.
CREATE TABLE spent_admin_tokens (token_hash BLOB PRIMARY KEY);
