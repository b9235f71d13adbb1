//! Logging in by the OAuth 2.0 API, and the account page.

use http::Request;
use serde_json::{Value, json};

use crate::harness::{Browser, Client, PASSWORD, Page, Server, World, escape, parameter};

const REDIRECT: &str = "https://app.test/back";
const SCOPE: &str = "urn:matrix:client:api:* urn:matrix:client:device:PHONE12345";
/// The example of RFC 7636.
const VERIFIER: &str = "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";
const CHALLENGE: &str = "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM";

/// A client that has registered.
pub(crate) struct App {
    metadata: Value,
    id: String,
    api: Client,
}

pub(crate) async fn with_oauth(mut server: Server) -> Server {
    let url = format!("http://{}", server.client().address());
    server.set("client.public_url", url).set("login.oauth", true);
    server.started().await
}

pub(crate) async fn post(url: &str, form: &[(&str, &str)]) -> Page {
    Browser::default().post(url, form).await
}

/// Logs Ada in to the page at `url`.
pub(crate) async fn ticket(url: &str) -> String {
    post(url, &[("username", "ada"), ("password", PASSWORD)]).await.field("ticket")
}

async fn consent(url: &str, answer: &str) -> Page {
    post(url, &[("ticket", &ticket(url).await), ("consent", answer)]).await
}

impl App {
    pub(crate) async fn of(server: &Server) -> Self {
        let api = server.client();
        let metadata = api.get("/_matrix/client/v1/auth_metadata").await.ok();
        let own = json!({ "client_name": "<App>", "client_uri": "https://app.test/", "redirect_uris": [REDIRECT] });
        let registered = api.post("/_wade/oauth/register", own).await;
        assert_eq!(registered.status, 201, "{registered:?}");
        Self { metadata, id: registered.body["client_id"].as_str().unwrap().to_owned(), api }
    }

    async fn start() -> (Server, Self) {
        let server = with_oauth(Server::new(&World::new())).await;
        server.user("ada").await;
        let app = Self::of(&server).await;
        (server, app)
    }

    pub(crate) fn url(&self, name: &str) -> &str {
        self.metadata[name].as_str().unwrap()
    }

    pub(crate) fn login_url(&self) -> String {
        let (endpoint, scope) = (self.url("authorization_endpoint"), escape(SCOPE));
        format!(
            "{endpoint}?response_type=code&client_id={}&redirect_uri={REDIRECT}&scope={scope}&state=s%261\
             &code_challenge={CHALLENGE}&code_challenge_method=S256",
            self.id
        )
    }

    async fn ask(&self, endpoint: &str, form: &[(&str, &str)]) -> Value {
        post(self.url(endpoint), &[form, &[("client_id", &self.id)]].concat()).await.json()
    }

    async fn exchange(&self, back: &Page, verifier: &str) -> Value {
        let code = parameter(&back.location(), "code");
        let form = [
            ("grant_type", "authorization_code"),
            ("code", &code),
            ("redirect_uri", REDIRECT),
            ("code_verifier", verifier),
        ];
        self.ask("token_endpoint", &form).await
    }

    pub(crate) async fn session(&self, back: &Page) -> Client {
        self.with(&self.exchange(back, VERIFIER).await)
    }

    #[track_caller]
    fn with(&self, tokens: &Value) -> Client {
        self.api.with_token(tokens["access_token"].as_str().unwrap_or_else(|| panic!("{tokens}")))
    }
}

#[tokio::test]
async fn a_code_gives_tokens_once_which_outlast_a_restart_and_end_when_they_are_revoked() {
    let (mut server, app) = App::start().await;
    let back = consent(&app.login_url(), "true").await;
    assert_eq!(parameter(&back.location(), "state"), "s&1");

    let first = app.exchange(&back, VERIFIER).await;

    assert_eq!(first["scope"], SCOPE);
    assert_eq!(app.exchange(&back, VERIFIER).await["error"], "invalid_grant");
    server.crash_and_restart().await;
    let refresh = async |tokens: &Value| {
        let token = tokens["refresh_token"].as_str().unwrap();
        app.ask("token_endpoint", &[("grant_type", "refresh_token"), ("refresh_token", token)])
            .await
    };
    let second = refresh(&first).await;
    assert_eq!(app.with(&second).get("/devices/PHONE12345").await.text("display_name"), "<App>");
    assert_eq!(refresh(&first).await["error"], "invalid_grant");
    app.ask("revocation_endpoint", &[("token", second["refresh_token"].as_str().unwrap())]).await;
    app.with(&second).get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn a_code_takes_the_password_consent_a_registered_address_and_the_verifier() {
    let (server, app) = App::start().await;
    let url = app.login_url();
    for (right, wrong, words) in [
        (REDIRECT, "https://app.test/other", "redirect URI"),
        ("S256", "plain", "S256"),
        (&*app.id, "e30", "not registered"),
        ("device", "gadget", "one device"),
    ] {
        Browser::default().get(&url.replace(right, wrong)).await.refused(400, words);
    }
    let guess =
        post(&url, &[("username", "ada"), ("password", "guess"), ("consent", "true")]).await;
    assert!(guess.text().contains("Wrong username") && !guess.text().contains("ticket"));
    let unasked =
        post(&url, &[("username", "ada"), ("password", PASSWORD), ("consent", "true")]).await;
    assert!(unasked.text().contains("&lt;App&gt;"), "{unasked:?}");
    post(&url, &[("ticket", "invented"), ("consent", "true")]).await.refused(403, "expired");
    let declined = consent(&format!("{url}&response_mode=fragment"), "false").await;
    assert_eq!(declined.location(), format!("{REDIRECT}#error=access_denied&state=s%261"));
    assert_eq!(app.exchange(&consent(&url, "true").await, "guess").await["error"], "invalid_grant");

    let before_a_reset = consent(&url, "true").await;
    let reset = format!("/_synapse/admin/v1/reset_password/@ada:{}", server.name());
    app.api
        .with_token(&server.operator_token())
        .post(&reset, json!({ "new_password": "new" }))
        .await
        .ok();
    assert_eq!(app.exchange(&before_a_reset, VERIFIER).await["error"], "invalid_grant");
}

#[tokio::test]
async fn a_device_gets_its_tokens_once_and_only_if_the_user_allows_it() {
    let (_server, app) = App::start().await;
    let poll = async |code: &Value| {
        let grant = "urn:ietf:params:oauth:grant-type:device_code";
        app.ask("token_endpoint", &[("grant_type", grant), ("device_code", code.as_str().unwrap())])
            .await
    };
    for answer in ["false", "true"] {
        let begun = app.ask("device_authorization_endpoint", &[("scope", SCOPE)]).await;
        assert_eq!(poll(&begun["device_code"]).await["error"], "authorization_pending");

        consent(begun["verification_uri_complete"].as_str().unwrap(), answer).await;

        assert_eq!(poll(&begun["user_code"]).await["error"], "expired_token");
        let outcome = poll(&begun["device_code"]).await;
        if answer == "true" {
            assert_eq!(
                app.with(&outcome).get("/account/whoami").await.text("device_id"),
                "PHONE12345"
            );
            assert_eq!(poll(&begun["device_code"]).await["error"], "expired_token");
        } else {
            assert_eq!(outcome["error"], "access_denied");
        }
    }
}

#[tokio::test]
async fn the_login_page_creates_an_account_only_with_the_registration_token() {
    let mut server = Server::new(&World::new());
    server.set("registration.mode", "token").set("registration.token", "friends");
    let server = with_oauth(server).await;
    let app = App::of(&server).await;
    let url = app.login_url();
    let register = async |token| {
        post(&url, &[("username", "ada"), ("password", PASSWORD), ("registration_token", token)])
            .await
    };
    assert!(register("").await.text().contains("not valid"));
    let ticket = register("friends").await.field("ticket");
    let back = post(&url, &[("ticket", &ticket), ("consent", "true")]).await;
    app.session(&back).await.get("/account/whoami").await.ok();
}

#[tokio::test]
async fn the_account_page_resets_an_identity_logs_out_and_deactivates_after_a_login_of_its_own() {
    let (server, app) = App::start().await;
    let ada = app.session(&consent(&app.login_url(), "true").await).await;
    let upload = async |key: &str| {
        let key = key.repeat(42) + "A";
        let (user, keys) =
            (format!("@ada:{}", server.name()), json!({ format!("ed25519:{key}"): key }));
        let master = json!({ "user_id": user, "usage": ["master"], "keys": keys });
        ada.post("/keys/device_signing/upload", json!({ "master_key": master })).await
    };
    upload("a").await.ok();
    let page = upload("b").await.body["params"]["m.oauth"]["url"].as_str().unwrap().to_owned();
    let of_another_page = ticket(&app.login_url()).await;
    post(&page, &[("ticket", &of_another_page), ("reset_identity", "true")])
        .await
        .refused(403, "expired");
    assert_eq!(upload("b").await.status, 401);

    let ticket = ticket(&page).await;
    post(&page, &[("ticket", &ticket), ("reset_identity", "true")]).await;
    upload("b").await.ok();
    assert_eq!(upload("c").await.status, 401);
    post(&page, &[("ticket", &ticket), ("log_out", "PHONE12345")]).await;
    ada.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    post(&page, &[("ticket", &ticket), ("deactivate", "true")]).await;
    crate::moderating::log_in(&server, "ada", PASSWORD).await.refused(403, "M_USER_DEACTIVATED");
}

#[tokio::test]
async fn a_mailbox_takes_a_short_message_only_from_somebody_who_has_read_the_last() {
    let (_server, app) = App::start().await;
    let send = async |request, body: &str| Browser::default().send(request, body.to_owned()).await;
    let create =
        format!("{}_matrix/client/unstable/org.matrix.msc4108/rendezvous", app.url("issuer"));
    let created = send(Request::post(&create), "one").await;
    let (url, etag) =
        (&created.json()["url"].as_str().unwrap().to_owned(), created.header("etag").unwrap());
    let put = || Request::put(url).header("if-match", etag);
    let get = || Request::get(url).header("if-none-match", etag);

    assert_eq!(send(get(), "").await.0.status(), 304);
    assert_eq!(send(put(), &"x".repeat(5000)).await.0.status(), 413);
    assert_eq!(send(put(), "two").await.0.status(), 202);
    assert_eq!(send(put(), "three").await.0.status(), 412);
    assert_eq!(send(get(), "").await.text(), "two");
    send(Request::delete(url), "").await;
    assert_eq!(send(get(), "").await.0.status(), 404);
}

#[tokio::test]
async fn a_login_form_that_a_browser_sends_again_lets_nobody_in() {
    let (mut server, app) = App::start().await;
    let url = app.login_url();
    let id = Browser::default().get(&url).await.field("form_id");
    let form = [("form_id", &*id), ("username", "ada"), ("password", PASSWORD)];

    assert!(post(&url, &form).await.text().contains("ticket"));
    assert!(!post(&url, &form).await.text().contains("ticket"));
    server.crash_and_restart().await;
    assert!(!post(&url, &form).await.text().contains("ticket"));
}

#[tokio::test]
async fn a_form_that_is_sent_twice_reports_what_it_has_done() {
    let (_server, app) = App::start().await;
    let twice = async |url: &str, field, value| {
        let form = [("ticket", &*ticket(url).await), (field, value)];
        let (first, second) = tokio::join!(post(url, &form), post(url, &form));
        assert_eq!(
            (first.text(), first.header("location")),
            (second.text(), second.header("location"))
        );
        second
    };
    let (login, account) = (app.login_url(), app.url("account_management_uri"));

    app.session(&twice(&login, "consent", "true").await).await.get("/account/whoami").await.ok();
    let begun = app.ask("device_authorization_endpoint", &[("scope", SCOPE)]).await;
    let link = begun["verification_uri_complete"].as_str().unwrap();
    assert!(twice(link, "consent", "true").await.text().contains("is logging in"));
    let device = format!("{account}?device_id=PHONE12345");
    assert!(twice(&device, "log_out", "PHONE12345").await.text().contains("is logged out"));
    assert!(twice(account, "new_password", PASSWORD).await.text().contains("is changed"));
    assert!(twice(account, "deactivate", "true").await.text().contains("is deactivated"));

    let id = Browser::default().get(&login).await.field("form_id");
    let form = [
        ("form_id", &*id),
        ("username", "bob"),
        ("password", PASSWORD),
        ("registration_token", ""),
    ];
    post(&login, &form).await;
    let again = post(&login, &form).await;
    assert!(again.text().contains("has been created") && !again.text().contains("ticket"));
}

#[tokio::test]
async fn the_account_page_sends_no_mail_for_a_suspended_user() {
    let (server, app) = App::start().await;
    let suspend = format!("/_synapse/admin/v1/suspend/@ada:{}", server.name());
    app.api
        .with_token(&server.operator_token())
        .put(&suspend, json!({ "suspend": true }))
        .await
        .ok();
    let page = app.url("account_management_uri");
    let form = [("ticket", &*ticket(page).await), ("add_email", "bob@example.org")];
    post(page, &form).await.refused(403, "suspended");
}

#[tokio::test]
async fn a_form_of_the_account_page_that_a_browser_sends_again_lets_nobody_in() {
    let (_server, app) = App::start().await;
    let page = app.url("account_management_uri");
    let form = [("ticket", &*ticket(page).await), ("log_out", "PHONE12345")];

    assert!(post(page, &form).await.text().contains("ticket"));
    let again = post(page, &form).await;
    assert!(again.text().contains("has been done") && !again.text().contains("ticket"));
}

#[tokio::test]
async fn a_device_that_has_come_back_is_logged_out_again_in_the_same_visit() {
    let (_server, app) = App::start().await;
    let url = app.url("account_management_uri");
    let log_in = async || app.session(&consent(&app.login_url(), "true").await).await;
    let log_out = async |from: &Page| {
        let (ticket, id) = (from.field("ticket"), from.field("form_id"));
        post(url, &[("ticket", &ticket), ("form_id", &id), ("log_out", "PHONE12345")]).await
    };
    let phone = log_in().await;
    let first = post(url, &[("username", "ada"), ("password", PASSWORD)]).await;
    let second = log_out(&first).await;
    phone.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");

    // Only a form that is sent for the first time carries the visit on.
    for (page, goes_on) in [(&second, true), (&first, false)] {
        let phone = log_in().await;
        let answer = log_out(page).await;
        phone.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
        assert_eq!(answer.text().contains("ticket"), goes_on);
    }
}

#[tokio::test]
async fn a_link_that_is_cut_short_is_called_that() {
    let (server, app) = App::start().await;
    let (url, home) = (app.login_url(), format!("http://{}", server.client().address()));
    for link in
        [&url[..url.find("&redirect_uri").unwrap()], &format!("{home}/_wade/email/confirm?sid=a")]
    {
        Browser::default().get(link).await.refused(400, "This link is incomplete");
    }
}

#[tokio::test]
async fn a_refused_registration_is_explained_in_its_own_form_which_keeps_the_name() {
    let (_server, app) = App::start().await;
    let form = [("username", "ada"), ("password", "zq-password"), ("registration_token", "")];

    let page = post(&app.login_url(), &form).await;

    let (login, registration) = page.text().split_once("<details open").unwrap();
    assert!(!login.contains(r#"role="alert""#) && registration.contains(r#"role="alert""#));
    assert!(registration.contains(r#"value="ada""#) && !page.text().contains("zq-password"));
}

#[tokio::test]
async fn a_page_whose_user_has_changed_their_password_has_expired() {
    let (server, app) = App::start().await;
    let (url, operator) = (app.login_url(), server.client().with_token(&server.operator_token()));
    let ticket = ticket(&url).await;
    let path = format!("/_synapse/admin/v2/users/@ada:{}", server.name());
    operator.put(&path, json!({ "password": "another horse" })).await.ok();

    let page = post(&url, &[("ticket", &ticket), ("consent", "true")]).await;

    page.refused(403, "This page has expired");
}
