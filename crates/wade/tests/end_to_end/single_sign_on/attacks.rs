//! Ways to log in as somebody else, or to log somebody in as oneself.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use serde_json::{Value, json};

use super::{Browser, CLIENT, Setup, parameter};
use crate::harness::escape;

const STALE: &str = "was not begun in this browser";
const UNCONFIRMED: &str = "did not confirm who you are";

#[tokio::test]
async fn a_login_is_finished_only_in_the_browser_that_began_it() {
    let setup = Setup::start(json!({})).await;
    let (mut browser, request) = setup.begin("oidc", CLIENT).await;
    let (mut victim, victims_request) = setup.begin("oidc", CLIENT).await;
    let answer = setup.provider.answer(&request, json!({}));
    let [state, victims_state] = [&request, &victims_request].map(|it| parameter(it, "state"));

    Browser::default().get(&answer).await.refused(403, STALE);
    victim.get(&answer).await.refused(403, STALE);
    for forged in ["state=forged", "state=", "nothing="] {
        browser.get(&answer.replace(&format!("state={state}"), forged)).await.refused(403, STALE);
    }
    // A stolen code, put into another login.
    victim.get(&answer.replace(&state, &victims_state)).await.refused(502, UNCONFIRMED);

    let (payload, mac) = browser.cookie["wade_sso=".len()..].split_once('.').unwrap();
    let payload = String::from_utf8(BASE64.decode(payload).unwrap()).unwrap();
    let cookie = format!("wade_sso={}.{mac}", BASE64.encode(payload.replace("/app", "/app/x")));
    Browser { cookie }.get(&answer).await.refused(403, STALE);

    setup.redeem(&browser.get(&answer).await.location()).await.ok();
}

#[tokio::test]
async fn neither_a_code_nor_a_login_token_works_twice() {
    let setup = Setup::start(json!({})).await;
    let (mut browser, request) = setup.begin("oidc", CLIENT).await;
    let answer = setup.provider.answer(&request, json!({}));
    let link = browser.clone().get(&answer).await.location();
    browser.get(&answer).await.refused(403, STALE);

    let token = setup.server.client().with_token(&parameter(&link, "loginToken"));
    token.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    setup.redeem(&link).await.ok();
    setup.redeem(&link).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn an_id_token_counts_only_from_our_provider_for_us_and_for_this_login() {
    only_the_right_id_token_counts(json!("en")).await;
}

#[tokio::test]
async fn an_id_token_with_a_claim_of_an_odd_type_is_checked_like_any_other() {
    only_the_right_id_token_counts(json!({ "language": "en" })).await;
}

async fn only_the_right_id_token_counts(locale: Value) {
    let with_locale = |mut claims: Value| {
        claims["locale"] = locale.clone();
        claims
    };
    let setup = Setup::start(json!({})).await;
    let wrong = [
        json!({ "iss": setup.other.issuer }),
        json!({ "aud": "wiki" }),
        json!({ "aud": ["wade", "wiki"] }),
        json!({ "aud": ["wade", "wiki"], "azp": "wiki" }),
        json!({ "nonce": "another" }),
        json!({ "nonce": null }),
        json!({ "exp": 1000 }),
        json!({ "sub": "" }),
        json!({ "userinfo": { "sub": "another" } }),
    ];
    for claims in wrong {
        setup.sign_on(CLIENT, with_locale(claims)).await.refused(502, UNCONFIRMED);
    }

    let (mut browser, request) = setup.begin("oidc", CLIENT).await;
    let wrong_key =
        setup.other.answer(&request, with_locale(json!({ "iss": setup.provider.issuer })));
    let [signed, unsigned] =
        ["EdDSA", "none"].map(|it| BASE64.encode(json!({ "alg": it }).to_string()));
    let no_key = wrong_key.rsplit_once('.').unwrap().0.replace(&signed, &unsigned) + ".";
    for answer in [wrong_key, no_key] {
        browser.get(&answer).await.refused(502, UNCONFIRMED);
    }
    setup
        .sign_on(CLIENT, with_locale(json!({ "aud": ["wade", "wiki"], "azp": "wade" })))
        .await
        .location();
}

/// A hostile provider passes the browser on to an honest one, in the hope of being sent that one's code.
#[tokio::test]
async fn one_provider_is_never_sent_the_code_of_another() {
    let setup = Setup::start(json!({})).await;
    let (mut browser, request) = setup.begin("other", CLIENT).await;
    let passed_on = request.replace("callback%2Fother", "callback%2Foidc");
    browser.get(&setup.provider.answer(&passed_on, json!({}))).await.refused(403, STALE);
}

#[tokio::test]
async fn a_login_token_goes_to_an_unlisted_client_only_if_the_user_agrees() {
    let setup = Setup::start(json!({})).await;
    let unlisted = [
        ("https://chat.test.evil.test/app", "chat.test.evil.test"),
        ("https://chat.test@evil.test/app", "evil.test"),
        ("https://evil.test\\@chat.test/app", "evil.test"),
        ("https://evil.test/?\"><script>", "evil.test"),
        ("https://chat.test:444/app", "chat.test:444"),
        ("http://chat.test/app", "http://chat.test"),
        ("https://chat.test/apple", "chat.test"),
        ("https://chat.test/app/../uploads", "chat.test"),
        ("https://chat.test/app/..%2fuploads", "chat.test"),
        ("https://chat.test/app/..;/uploads", "chat.test"),
        ("evil://chat.test/app", "the app that opens “evil:” links"),
    ];
    for (client, shown) in unlisted {
        let page = setup.sign_on(client, json!({})).await;
        assert!(page.text().contains(&format!("<strong>{shown}</strong>")), "{page:?}");
        assert!(!page.text().contains("<script>"));
        assert!(page.header("content-security-policy").unwrap().contains("frame-ancestors 'none'"));
        setup.redeem(&page.links()[0]).await.ok();
    }
    for client in ["javascript:alert(1)", " JavaScript://chat.test/%0aalert(1)", "data:,", "/app"] {
        let path = format!("/login/sso/redirect?redirectUrl={}", escape(client));
        setup.server.client().get(&path).await.refused(400, "M_INVALID_PARAM");
    }

    let link = setup
        .sign_on(&format!("{CLIENT}/?loginToken=planted&a=b#/home"), json!({}))
        .await
        .location();
    assert!(link.starts_with(&format!("{CLIENT}/?a=b&loginToken=")) && link.ends_with("#/home"));
    setup.redeem(&link).await.ok();
}

#[tokio::test]
async fn behind_tls_the_cookie_cannot_be_planted_read_or_overheard() {
    let mut setup = Setup::start(json!({})).await;
    setup.server.set("client.public_url", "https://matrix.test/").crash_and_restart().await;
    let start = setup.url(&format!("/login/sso/redirect/oidc?redirectUrl={}", escape(CLIENT)));
    let public = Browser::default().get(&start).await.location();
    let path = public.strip_prefix("https://matrix.test").unwrap();
    let page =
        Browser::default().get(&format!("http://{}{path}", setup.server.client().address())).await;

    let cookie = page.header("set-cookie").unwrap();
    assert!(cookie.starts_with("__Host-") && cookie.ends_with("HttpOnly; SameSite=Lax; Secure"));
    assert_eq!(
        parameter(&page.location(), "redirect_uri"),
        "https://matrix.test/_wade/sso/callback/oidc"
    );
}
