//! Devices, and the tokens with which they stay logged in.

use ruma::{MilliSecondsSinceUnixEpoch, OwnedDeviceId, OwnedUserId};
use wade_accounts::hash_token;
use wade_store::devices::{TokenFamily, TokenHash, TokenHashes};

use super::accounts::has_sessions;
use crate::{Result, steps::Steps};

/// Whether `d` is a device that comes over. Synapse lists each cross-signing key as a hidden one.
pub(super) const IS_COPIED: &str = "d.hidden IS NOT TRUE AND NOT EXISTS (
    SELECT 1 FROM dehydrated_devices h WHERE h.user_id = d.user_id AND h.device_id = d.device_id)";

/// A device's access tokens, newest first, each with its refresh token. The refresh token before that
/// still works if the client may never have got the new ones.
const TOKENS: &str = "SELECT a.token, a.valid_until_ms, r.token, r.expiry_ts, previous.token
    FROM access_tokens a
    LEFT JOIN refresh_tokens r ON r.id = a.refresh_token_id
    LEFT JOIN refresh_tokens previous ON previous.next_token_id = r.id AND a.used IS NOT TRUE
    WHERE a.user_id = $1 AND a.device_id = $2 AND a.puppets_user_id IS NULL
    ORDER BY a.id DESC";

type DeviceRow = (OwnedUserId, OwnedDeviceId, Option<String>, Option<u64>, Option<String>, bool);
type TokenRow = (String, Option<u64>, Option<String>, Option<u64>, Option<String>);

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let has_sessions = has_sessions(steps.config);
    // A bridge's sender has no row among the users. It gets its account at the first start.
    let sql = format!(
        "SELECT d.user_id, d.device_id, d.display_name, d.last_seen, d.ip, {has_sessions}
         FROM devices d LEFT JOIN users u ON u.name = d.user_id WHERE {IS_COPIED}
         ORDER BY d.user_id, d.device_id"
    );
    steps.copy("devices", &sql, |row: DeviceRow, batch| {
        let (user, device, name, last_seen, address, may_log_in) = row;
        let all: Vec<TokenRow> = steps.source.all(TOKENS, &[(&*user).into(), (&*device).into()])?;
        let mut all = all.into_iter().filter(|_| may_log_in);
        let family = TokenFamily(rand::random());
        let logged_out = (TokenHashes { family, access: unknown_token(), refresh: None }, None);
        let (tokens, previous) = all.next().map_or(logged_out, |row| hashes(row, family));
        let first = previous.map_or(tokens, |it| TokenHashes { refresh: Some((it, 0)), ..tokens });
        batch.log_in(&user, &device, name, first, last_seen.unwrap_or(0), address);
        if let Some(previous) = previous {
            batch.refresh_tokens(previous, tokens);
        }
        for token in
            [Some(tokens.access), tokens.refresh.map(|(it, _)| it), previous].into_iter().flatten()
        {
            batch.add_foreign_token(&user, &device, token);
        }
        for (access, expiry, refresh, ..) in all {
            batch.add_older_token(&user, &device, hash_token(&access), expiry);
            refresh.inspect(|it| batch.add_foreign_token(&user, &device, hash_token(it)));
        }
        Ok(())
    })?;

    let sql = "SELECT a.user_id || ' ' || COALESCE(a.device_id, '') FROM access_tokens a
        WHERE a.device_id IS NULL OR a.puppets_user_id IS NOT NULL ORDER BY a.id";
    steps.leave_behind("access tokens", "they are no device's own", sql)?;
    let sql = "SELECT r.user_id || ' ' || r.device_id FROM refresh_tokens r
        JOIN access_tokens a ON a.refresh_token_id = r.id
        WHERE r.next_token_id IS NULL AND EXISTS (
            SELECT 1 FROM access_tokens later WHERE later.user_id = a.user_id
            AND later.device_id = a.device_id AND later.id > a.id)
        ORDER BY a.id";
    steps.leave_behind("refresh tokens", "only each device's newest comes over", sql)
}

/// Also gives the previous refresh token.
fn hashes(row: TokenRow, family: TokenFamily) -> (TokenHashes, Option<TokenHash>) {
    let (access, expiry, refresh, refresh_expiry, previous) = row;
    let now = MilliSecondsSinceUnixEpoch::now().get().into();
    let is_good = |_: &String| refresh_expiry.is_none_or(|expiry| expiry > now);
    let [refresh, previous] = [refresh, previous].map(|it| Some(hash_token(&it.filter(is_good)?)));
    // Here only a token with a refresh token can expire.
    let refresh = refresh.or(expiry.map(|_| unknown_token()));
    let refresh = refresh.map(|hash| (hash, expiry.unwrap_or(u64::MAX)));
    (TokenHashes { family, access: hash_token(&access), refresh }, previous)
}

/// The hash of a token that nobody has.
fn unknown_token() -> TokenHash {
    TokenHash(rand::random())
}
