//! Accounts, with their profiles and filters.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedUserId, UserId, api::client::filter::FilterDefinition,
    serde::JsonObject,
};
use wade_store::accounts::{Account, ProfileChange};

use crate::{Error, Result, config::Config, source::Json, steps::Steps};

/// Why the user `u` may not log in although they are not deactivated, or else NULL. Wade locks such an
/// account, which an admin can undo. A deactivated one would leave its rooms.
fn why_shut_out(config: &Config) -> String {
    let now = MilliSecondsSinceUnixEpoch::now().get();
    format!(
        "CASE WHEN u.is_guest <> 0 THEN 'a guest'
            WHEN u.locked THEN 'locked' WHEN NOT u.approved THEN 'not approved'
            WHEN {} AND EXISTS (SELECT 1 FROM account_validity v
                WHERE v.user_id = u.name AND v.expiration_ts_ms <= {now}) THEN 'expired' END",
        config.expires_accounts
    )
}

/// Whether the access tokens of the user `u` come over. A guest's would have all of a user's rights.
pub(super) fn has_sessions(config: &Config) -> String {
    let is_in_charge = !config.delegates_logins;
    format!("({is_in_charge} AND COALESCE(u.deactivated, 0) = 0 AND COALESCE(u.is_guest, 0) = 0)")
}

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let local = |localpart: String| {
        UserId::parse(format!("@{localpart}:{}", steps.config.server_name))
            .map_err(Error::malformed)
    };
    accounts(steps)?;

    let sql = "SELECT name, COALESCE(creation_ts, 0) FROM users ORDER BY name";
    steps.copy("dates of registration", sql, |(user, seconds): (OwnedUserId, i64), batch| {
        batch.set_created(&user, seconds.unsigned_abs().saturating_mul(1000));
        Ok(())
    })?;
    let sql = "SELECT user_id FROM ratelimit_override WHERE COALESCE(messages_per_second, 0) = 0 ORDER BY 1";
    steps.copy("exemptions from rate limits", sql, |(user,): (OwnedUserId,), batch| {
        batch.set_exempt(&user, true);
        Ok(())
    })?;

    let sql = "SELECT user_id, displayname, avatar_url FROM profiles ORDER BY user_id";
    steps.copy("profiles", sql, |(user, name, avatar): (_, _, Option<String>), batch| {
        let user = local(user)?;
        batch.change_profile(&user, ProfileChange::Displayname(name));
        batch.change_profile(&user, ProfileChange::AvatarUrl(avatar.map(Into::into)));
        Ok(())
    })?;
    let sql = "SELECT user_id, CAST(fields AS TEXT) FROM profiles
               WHERE CAST(fields AS TEXT) <> '{}' ORDER BY user_id";
    steps.copy(
        "profiles with custom fields",
        sql,
        |(user, Json(fields)): (_, Json<JsonObject>), batch| {
            let user = local(user)?;
            fields.iter().for_each(|(name, value)| batch.set_profile_field(&user, name, value));
            Ok(())
        },
    )?;
    let sql = "SELECT user_id FROM erased_users ORDER BY user_id";
    steps.copy("erased users", sql, |(user,): (OwnedUserId,), batch| {
        batch.set_erased(&user, true);
        Ok(())
    })?;

    // Synapse once told addresses apart by their case. Of two such, the older is taken.
    let sql = "SELECT user_id, address, added_at FROM user_threepids t
               WHERE medium = 'email' AND NOT EXISTS (SELECT 1 FROM user_threepids o
                   WHERE o.medium = 'email' AND LOWER(o.address) = LOWER(t.address)
                   AND (o.added_at, o.address) < (t.added_at, t.address))
               ORDER BY address";
    steps.copy(
        "email addresses",
        sql,
        |(user, address, added): (OwnedUserId, String, i64), batch| {
            batch.import_email(&user, &address.to_lowercase(), added.unsigned_abs());
            Ok(())
        },
    )?;

    // Our providers have the IDs that Synapse gave them.
    let sql = "SELECT user_id, auth_provider, external_id FROM user_external_ids ORDER BY 2, 3";
    steps.copy("links for single sign-on", sql, |row: (OwnedUserId, String, String), batch| {
        let (user, provider, subject) = row;
        if provider != "oidc" && !provider.starts_with("oidc-") {
            return Err(Error::unfit("Wade speaks only OpenID Connect", provider));
        }
        batch.link_external_id(&user, &provider, &subject);
        Ok(())
    })?;

    // Clients go on naming them by Synapse's IDs.
    let sql =
        "SELECT user_id, filter_id, filter_json FROM user_filters ORDER BY user_id, filter_id";
    steps.copy(
        "filters",
        sql,
        |(user, id, Json(filter)): (_, i64, Json<FilterDefinition>), batch| {
            batch.add_filter(&local(user)?, &id.to_string(), serde_json::to_string(&filter)?);
            Ok(())
        },
    )
}

fn accounts(steps: Steps<'_>) -> Result<()> {
    type Row = (OwnedUserId, Option<String>, bool, bool, bool, bool, Option<String>);
    let why = why_shut_out(steps.config);
    let sql = format!(
        "SELECT name, password_hash, admin, deactivated, suspended, shadow_banned, {why}
         FROM users u ORDER BY name"
    );
    steps.copy("accounts", &sql, |row: Row, batch| {
        let (user, hash, is_admin, is_deactivated, is_suspended, is_shadow_banned, shut_out) = row;
        if user.server_name() != steps.config.server_name {
            return Err(Error::Refused(format!("the database is another server's: it has {user}")));
        }
        if is_shadow_banned {
            batch.add_import_note("shadow-banned accounts that are now suspended", user.as_str());
        }
        let hash = hash.filter(|hash| !hash.is_empty());
        if hash.is_some() && !steps.config.takes_own_passwords {
            batch
                .add_import_note("passwords left behind: Synapse did not take them", user.as_str());
        }
        let account = Account {
            password_hash: hash.filter(|_| steps.config.takes_own_passwords),
            is_admin: is_admin && !is_deactivated,
            is_deactivated,
        };
        batch.add_account(&user, account, user.localpart());
        batch.set_suspended(&user, is_suspended || is_shadow_banned);
        if let Some(why) = shut_out.filter(|_| !is_deactivated) {
            batch.set_locked(&user, true);
            batch.add_import_note("accounts that are now locked", &format!("{user} ({why})"));
        }
        Ok(())
    })
}
