//! Single sign-on. `interop/single_sign_on.rs` has a real provider, browser and client.

mod accounts;
mod attacks;
mod provider;
mod reauthentication;

use bytes::Bytes;
use http::{Request, Response};
use serde_json::{Value, json};
use wade_net::{Limits, Url, WebClient};

use self::provider::Provider;
use crate::harness::{Answer, Server, User, World, escape};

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

#[derive(Clone, Default)]
struct Browser {
    cookie: String,
}

impl Browser {
    async fn get(&mut self, url: &str) -> Page {
        let web = WebClient::new(&wade_net::Settings::default().allowing_any_address()).unwrap();
        let request = Request::get(url).header("cookie", format!("theme=dark; {}", self.cookie));
        let answer = web.send(request.body(Bytes::new()).unwrap(), Limits::up_to(1 << 20)).await;
        let page = Page(answer.unwrap());
        if let Some(cookie) = page.header("set-cookie") {
            self.cookie = cookie.split(';').next().unwrap().to_owned();
        }
        page
    }

    /// Follows one redirect.
    async fn follow(&mut self, url: &str) -> Page {
        let next = self.get(url).await.location();
        self.get(&next).await
    }
}

#[derive(Debug)]
struct Page(Response<Bytes>);

impl Page {
    fn header(&self, name: &str) -> Option<&str> {
        Some(self.0.headers().get(name)?.to_str().unwrap())
    }

    fn text(&self) -> &str {
        str::from_utf8(self.0.body()).unwrap()
    }

    #[track_caller]
    fn location(&self) -> String {
        assert_eq!(self.0.status(), 302, "{}", self.text());
        self.header("location").unwrap().to_owned()
    }

    #[track_caller]
    fn links(&self) -> Vec<String> {
        assert_eq!(self.0.status(), 200, "{}", self.text());
        let rests = self.text().split("<a href=\"").skip(1);
        rests.map(|rest| rest.split('"').next().unwrap().replace("&amp;", "&")).collect()
    }

    #[track_caller]
    fn refused(&self, status: u16, words: &str) {
        assert!(self.0.status() == status && self.text().contains(words), "{self:?}");
        assert!(!self.text().contains("loginToken"));
    }
}

#[track_caller]
fn parameter(url: &str, name: &str) -> String {
    let url = Url::parse(url).unwrap();
    url.query_pairs().find(|(its, _)| its == name).unwrap().1.into_owned()
}
