-- An account that was imported, or that is a bridge's, may have capitals in its user ID.
CREATE INDEX accounts_by_lowercase ON accounts (LOWER(user_id));
