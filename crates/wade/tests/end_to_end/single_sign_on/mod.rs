//! Single sign-on. `interop/single_sign_on.rs` has a real provider, browser and client.

mod accounts;
mod attacks;
mod provider;
mod reauthentication;

use serde_json::{Value, json};

use self::provider::Provider;
use crate::harness::{Answer, Browser, Page, Server, User, World, escape, parameter};

/// The operator has listed it.
const CLIENT: &str = "https://chat.test/app";

/// A server with the provider `oidc`, whose settings `options` add to, and a second called `other`.
struct Setup {
    server: Server,
    provider: Provider,
    other: Provider,
}

impl Setup {
    async fn start(options: Value) -> Self {
        let (provider, other) = (Provider::start().await, Provider::start().await);
        let (mut server, mut settings) = (Server::new(&World::new()), provider.settings("oidc"));
        settings.as_object_mut().unwrap().extend(options.as_object().unwrap().clone());
        let url = format!("http://{}", server.client().address());
        server.set("client.public_url", url).set("login.trusted_clients", [CLIENT]);
        server.set("login.providers", [settings, other.settings("other")]).start().await;
        Self { server, provider, other }
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}/_matrix/client/v3{path}", self.server.client().address())
    }

    /// A new browser that is logging in to `client`, and the provider's URL that it has been sent to.
    async fn begin(&self, provider: &str, client: &str) -> (Browser, String) {
        let path = format!("/login/sso/redirect/{provider}?redirectUrl={}", escape(client));
        let mut browser = Browser::default();
        let request = browser.follow(&self.url(&path)).await.location();
        (browser, request)
    }

    /// Where a login to `client` ends, for somebody with `claims`.
    async fn sign_on(&self, client: &str, claims: Value) -> Page {
        let (mut browser, request) = self.begin("oidc", client).await;
        browser.get(&self.provider.answer(&request, claims)).await
    }

    /// Uses the login token in `link`.
    async fn redeem(&self, link: &str) -> Answer {
        let body = json!({ "type": "m.login.token", "token": parameter(link, "loginToken") });
        self.server.client().post("/login", body).await
    }

    async fn log_in(&self, subject: &str, username: &str) -> User {
        let claims = json!({ "sub": subject, "preferred_username": username });
        let link = self.sign_on(CLIENT, claims).await.location();
        User::from_login(&self.server.client(), self.redeem(&link).await)
    }
}
