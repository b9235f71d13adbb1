//! What users have in their profiles beside a name and an avatar.

use ruma::{UserId, serde::JsonObject};
use serde_json::Value;

use crate::{Batch, Error, Result, Store, accounts::Profile, value::params};

impl From<JsonObject> for Profile {
    fn from(fields: JsonObject) -> Self {
        let text = |name| fields.get(name)?.as_str();
        Self {
            displayname: text("displayname").map(Into::into),
            avatar_url: text("avatar_url").map(Into::into),
        }
    }
}

impl Store {
    /// With the name and the avatar. `None` if there is no such account.
    pub fn whole_profile(&self, user: &UserId) -> Result<Option<JsonObject>> {
        let Some(Profile { displayname, avatar_url }) = self.profile(user)? else {
            return Ok(None);
        };
        let mut fields = JsonObject::new();
        fields.extend(displayname.map(|name| ("displayname".to_owned(), name.into())));
        fields.extend(avatar_url.map(|url| ("avatar_url".to_owned(), url.as_str().into())));
        let sql = "SELECT name, value FROM profile_fields WHERE user_id = ?1";
        let rows: Vec<(String, String)> = self.rows(sql, params![user])?;
        for (name, json) in rows {
            fields.insert(name, serde_json::from_str(&json).map_err(Error::damaged)?);
        }
        Ok(Some(fields))
    }
}

impl Batch {
    pub fn set_profile_field(&mut self, user: &UserId, name: &str, value: &Value) {
        self.push(
            "INSERT INTO profile_fields VALUES (?1, ?2, ?3)
             ON CONFLICT (user_id, name) DO UPDATE SET value = excluded.value",
            params![user, name, value.to_string()],
        );
    }

    pub fn remove_profile_field(&mut self, user: &UserId, name: &str) {
        self.push(
            "DELETE FROM profile_fields WHERE user_id = ?1 AND name = ?2",
            params![user, name],
        );
    }
}
