//! Servers' signing keys.

use ruma::{OwnedServerName, ServerName};

use crate::{
    Batch, Result, Store,
    value::{Key, params},
};

impl Store {
    pub fn server_keys(&self) -> Result<Vec<(OwnedServerName, String)>> {
        self.rows("SELECT server_name, held FROM server_keys", params![])
    }
}

impl Batch {
    /// Many servers' keys share a batch, so those of a name too long to index are not saved.
    pub fn put_server_keys(&mut self, server: &ServerName, held: String) {
        if Key(server.as_str()).is_shortened() {
            return;
        }
        self.push(
            "INSERT INTO server_keys VALUES (?1, ?2)
             ON CONFLICT (server_name) DO UPDATE SET held = excluded.held",
            params![server, held],
        );
    }
}
