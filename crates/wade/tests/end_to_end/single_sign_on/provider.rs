//! An OpenID provider that checks nothing and signs what it is told to, so that every refusal is Wade's.

use axum::{
    Json, Router,
    routing::{get, post},
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use http::{HeaderMap, header::AUTHORIZATION};
use ruma::{
    SecondsSinceUnixEpoch,
    signatures::{Ed25519KeyPair, KeyPair},
};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::parameter;

pub(super) struct Provider {
    pub issuer: String,
    key: Ed25519KeyPair,
}

impl Provider {
    pub(super) async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let key = Ed25519KeyPair::from_der(&Ed25519KeyPair::generate(), "1".into()).unwrap();
        let metadata = json!({
            "issuer": issuer,
            "authorization_endpoint": format!("{issuer}/authorize"),
            "token_endpoint": format!("{issuer}/token"),
            "userinfo_endpoint": format!("{issuer}/userinfo"),
            "jwks_uri": format!("{issuer}/keys"),
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["EdDSA", "none"],
        });
        let keys = json!({ "keys": [{ "kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(key.public_key()) }] });
        // A code is the very ID token for which it is exchanged.
        let token = async |form: String| {
            let id_token = parameter(&format!("form:?{form}"), "code");
            Json(json!({ "token_type": "Bearer", "access_token": id_token, "id_token": id_token }))
        };
        // So is an access token, whose claim `userinfo` says what else there is to tell.
        let user_info = async |headers: HeaderMap| {
            let payload = headers[AUTHORIZATION].to_str().unwrap().split('.').nth(1).unwrap();
            let claims: Value = serde_json::from_slice(&BASE64.decode(payload).unwrap()).unwrap();
            let mut more = claims["userinfo"].as_object().cloned().unwrap_or_default();
            more.entry("sub").or_insert(claims["sub"].clone());
            Json(more)
        };
        let router = Router::new()
            .route("/.well-known/openid-configuration", get(Json(metadata)))
            .route("/keys", get(Json(keys)))
            .route("/userinfo", get(user_info))
            .route("/token", post(token));
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { issuer, key }
    }

    /// An entry of `login.providers`.
    pub(super) fn settings(&self, id: &str) -> Value {
        json!({ "id": id, "name": id.to_uppercase(), "issuer": self.issuer, "client_id": "wade", "client_secret": "hush" })
    }

    /// The URL to which it sends back a browser that came to `request`. `claims` override the usual ones.
    pub(super) fn answer(&self, request: &str, claims: Value) -> String {
        let now = u64::from(SecondsSinceUnixEpoch::now().get());
        let mut all = json!({
            "iss": self.issuer, "aud": "wade", "iat": now, "exp": now + 600, "sub": "1",
            "nonce": parameter(request, "nonce"), "preferred_username": "ada", "auth_time": now,
        });
        all.as_object_mut().unwrap().extend(claims.as_object().unwrap().clone());
        let signed =
            [json!({ "alg": "EdDSA" }), all].map(|it| BASE64.encode(it.to_string())).join(".");
        let signature = BASE64.encode(self.key.sign(signed.as_bytes()).as_bytes());
        let [callback, state] = ["redirect_uri", "state"].map(|name| parameter(request, name));
        format!("{callback}?state={state}&code={signed}.{signature}")
    }
}
