//! Our own signing keys, and other servers' keys for which we act as a notary.

use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, UInt,
    api::federation::discovery::{
        get_remote_server_keys::v2 as one, get_remote_server_keys_batch::v2 as many,
        get_server_keys::v2 as own,
    },
    serde::Raw,
};
use wade_http::{Anyone, MatrixError, Result};
use wade_keys::{KeyQuery, KeyRing};
use wade_limits::Address;

const MAX_SERVERS_PER_QUERY: usize = 4096;

pub(crate) async fn own_keys(keys: KeyRing, _: Anyone, _: own::Request) -> Result<own::Response> {
    Ok(own::Response::new(Raw::from_json(keys.own_document())))
}

pub(crate) async fn query_one(
    keys: KeyRing,
    (_, caller): (Anyone, Address),
    request: one::Request,
) -> Result<one::Response> {
    let wanted = vec![KeyQuery {
        server: request.server_name,
        keys: vec![(None, request.minimum_valid_until_ts)],
    }];
    Ok(one::Response::new(keys.notarize(wanted, caller).await.map_err(MatrixError::internal)?))
}

pub(crate) async fn query_many(
    keys: KeyRing,
    (_, caller): (Anyone, Address),
    request: many::Request,
) -> Result<many::Response> {
    if request.server_keys.len() > MAX_SERVERS_PER_QUERY {
        return Err(MatrixError::too_large(format!("Over {MAX_SERVERS_PER_QUERY} servers")));
    }
    let now = Timestamp::now();
    let wanted = request.server_keys.into_iter().map(|(server, ids)| {
        // Whoever names no key wants what we have, however old, and need not wait for the dead.
        let any = ids.is_empty().then_some((None, Timestamp(UInt::MIN)));
        let named = ids.into_iter().map(|(id, criteria)| {
            (Some(id.to_string()), criteria.minimum_valid_until_ts.unwrap_or(now))
        });
        KeyQuery { server, keys: named.chain(any).collect() }
    });
    Ok(many::Response::new(
        keys.notarize(wanted.collect(), caller).await.map_err(MatrixError::internal)?,
    ))
}
