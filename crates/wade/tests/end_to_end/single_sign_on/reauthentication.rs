//! User-interactive authentication for those who have no password.

use serde_json::{Value, json};

use super::{Browser, Page, Setup, parameter};
use crate::{
    harness::{Answer, User},
    oauth::{App, post},
};

/// Opens the fallback page of `session`, checks what it warns of, and logs in as `subject`.
async fn confirm(setup: &Setup, session: &Value, warning: &str, subject: &str) -> Page {
    let path = format!("/auth/m.login.sso/fallback/web?session={}", session.as_str().unwrap());
    let mut browser = Browser::default();
    let page = browser.follow(&setup.url(&path)).await;
    assert!(page.text().contains(warning), "{page:?}");
    let request = &page.links()[0];
    assert_eq!(parameter(request, "prompt"), "login");
    browser.get(&setup.provider.answer(request, json!({ "sub": subject }))).await
}

#[track_caller]
fn challenged(answer: Answer) -> Value {
    assert_eq!(answer.status, 401, "{}", answer.body);
    assert_eq!(answer.body["flows"], json!([{ "stages": ["m.login.sso"] }]));
    answer.body["session"].clone()
}

#[tokio::test]
async fn a_confirmation_counts_once_for_one_user_one_session_and_one_action() {
    let setup = Setup::start(json!({})).await;
    let (ada, thief) = (setup.log_in("1", "ada").await, setup.log_in("1", "ada").await);
    let eve = setup.log_in("2", "eve").await;
    let delete = async |by: &User, session: &Value| {
        let body = json!({ "devices": [thief.device_id], "auth": { "session": session } });
        by.post("/delete_devices", body).await
    };
    let session = challenged(delete(&ada, &json!("invented")).await);
    let thiefs_session = challenged(delete(&thief, &json!("invented")).await);
    assert_eq!(challenged(delete(&ada, &session).await), session);

    confirm(&setup, &session, "log out some", "2").await.refused(403, "somebody else");
    confirm(&setup, &session, "log out some", "3").await.refused(403, "somebody else");
    challenged(delete(&ada, &session).await);

    assert!(confirm(&setup, &session, "log out some", "1").await.text().contains("authDone"));
    challenged(delete(&eve, &session).await);
    challenged(delete(&thief, &thiefs_session).await);
    challenged(ada.post("/account/deactivate", json!({ "auth": { "session": session } })).await);
    delete(&ada, &session).await.ok();
    thief.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    challenged(delete(&ada, &session).await);
}

#[tokio::test]
async fn a_user_without_a_password_resets_their_cross_signing_keys() {
    let setup = Setup::start(json!({})).await;
    let ada = setup.log_in("1", "ada").await;
    let upload = async |key: &str, auth: Value| {
        let key = key.repeat(42) + "A";
        let keys = json!({ format!("ed25519:{key}"): key });
        let master = json!({ "user_id": ada.id, "usage": ["master"], "keys": keys });
        ada.post("/keys/device_signing/upload", json!({ "master_key": master, "auth": auth })).await
    };
    upload("a", Value::Null).await.ok();
    let session = challenged(upload("b", Value::Null).await);
    confirm(&setup, &session, "identity for encryption", "1").await;
    upload("b", json!({ "session": session })).await.ok();
}

/// The page and the answer that a user gets who confirms a deactivation after logging in at `auth_time`.
async fn deactivate(options: Value, auth_time: Value) -> (Page, Answer) {
    let setup = Setup::start(options).await;
    let ada = setup.log_in("1", "ada").await;
    let deactivate = async |session: &Value| {
        ada.post("/account/deactivate", json!({ "auth": { "session": session } })).await
    };
    let session = challenged(deactivate(&json!("invented")).await);
    let path = format!("/auth/m.login.sso/fallback/web?session={}", session.as_str().unwrap());
    let mut browser = Browser::default();
    let request = browser.follow(&setup.url(&path)).await.links().remove(0);
    let callback = setup.provider.answer(&request, json!({ "auth_time": auth_time }));
    (browser.get(&callback).await, deactivate(&session).await)
}

/// The provider was not shown `prompt=login`, and says that the user last logged in long ago, or not when.
#[tokio::test]
async fn a_confirmation_takes_a_fresh_login() {
    for auth_time in [json!(1), json!(u32::MAX), Value::Null] {
        let (page, answer) = deactivate(json!({}), auth_time).await;

        challenged(answer);
        page.refused(403, "just now");
    }
}

#[tokio::test]
async fn an_operator_may_let_an_undated_login_confirm_but_never_an_old_one() {
    let options = json!({ "confirm_without_auth_time": true });
    deactivate(options.clone(), Value::Null).await.1.ok();
    challenged(deactivate(options, json!(1)).await.1);
}

#[tokio::test]
async fn an_old_session_at_the_provider_logs_in_by_oauth_but_does_not_open_the_account_page() {
    let mut setup = Setup::start(json!({})).await;
    setup.server.set("login.oauth", true).crash_and_restart().await;
    let app = App::of(&setup.server).await;
    let sign_on = async |page: &str| {
        let mut browser = Browser::default();
        let request = browser.post(page, &[("provider", "oidc")]).await.location();
        browser.get(&setup.provider.answer(&request, json!({ "auth_time": 1 }))).await
    };

    let ticket = sign_on(&app.login_url()).await.field("ticket");
    let back = post(&app.login_url(), &[("ticket", &ticket), ("consent", "true")]).await;

    assert!(
        app.session(&back).await.get("/account/whoami").await.text("user_id").starts_with("@ada:")
    );
    sign_on(app.url("account_management_uri")).await.refused(403, "just now");
}

/// A server with OAuth, the URL of its consent page, and a ticket for that from single sign-on.
async fn at_the_consent_page() -> (Setup, String, String) {
    let mut setup = Setup::start(json!({})).await;
    setup.server.set("login.oauth", true).crash_and_restart().await;
    let (page, mut browser) = (App::of(&setup.server).await.login_url(), Browser::default());
    let request = browser.post(&page, &[("provider", "oidc")]).await.location();
    let ticket = browser.get(&setup.provider.answer(&request, json!({}))).await.field("ticket");
    (setup, page, ticket)
}

#[tokio::test]
async fn a_new_password_ends_a_visit_that_began_with_single_sign_on() {
    let (setup, page, ticket) = at_the_consent_page().await;
    let reset = format!("/_synapse/admin/v1/reset_password/@ada:{}", setup.server.name());
    let admin = setup.server.client().with_token(&setup.server.operator_token());
    admin.post(&reset, json!({ "new_password": "another long password" })).await.ok();
    post(&page, &[("ticket", &ticket), ("consent", "true")]).await.refused(403, "password");
}

#[tokio::test]
async fn a_reload_of_the_consent_page_does_not_say_that_anything_was_done() {
    let (_setup, page, ticket) = at_the_consent_page().await;
    assert_eq!(post(&page, &[("ticket", &ticket)]).await.field("ticket"), ticket);
    let again = post(&page, &[("ticket", &ticket)]).await;
    assert!(again.text().contains("has expired") && !again.text().contains(&ticket), "{again:?}");
}
