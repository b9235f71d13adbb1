//! Servers' signing keys.

use ruma::{OwnedServerName, ServerName};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn server_keys(&self) -> Result<Vec<(OwnedServerName, String)>> {
        self.rows("SELECT server_name, held FROM server_keys", params![])
    }
}

impl Batch {
    pub fn put_server_keys(&mut self, server: &ServerName, held: String) {
        self.push(
            "INSERT INTO server_keys VALUES (?1, ?2)
             ON CONFLICT (server_name) DO UPDATE SET held = excluded.held",
            params![server, held],
        );
    }
}
