//! Who gets which account.

use serde_json::json;

use super::{Browser, CLIENT, Setup};
use crate::{
    disks::{copy_disk, keep_only_the_key, lose_all_but_the_key_and_the_ledger, put_data_back},
    harness::{PASSWORD, User, World, escape, texts},
};

fn localpart(user: &User) -> &str {
    user.id[1..].split(':').next().unwrap()
}

#[tokio::test]
async fn an_account_follows_the_subject_and_a_name_takes_over_nothing() {
    let mut setup = Setup::start(json!({})).await;
    setup.server.user("ada").await;
    let claims = json!({ "sub": "1", "preferred_username": "Ada@id.test", "name": "Ada Lovelace" });
    let link = setup.sign_on(CLIENT, claims).await.location();
    let ada = User::from_login(&setup.server.client(), setup.redeem(&link).await);
    assert_eq!(localpart(&ada), "ada2");
    assert_eq!(ada.get(&format!("/profile/{}", ada.id)).await.text("displayname"), "Ada Lovelace");

    setup.server.crash_and_restart().await;
    assert_eq!(setup.log_in("1", "countess").await.id, ada.id);
    assert_eq!(localpart(&setup.log_in("2", "ada2").await), "ada22");
    assert_eq!(localpart(&setup.log_in("3", "_Jo Ann:x").await), "jo_ann_x");

    // The same subject at another provider is another person.
    let mut browser = Browser::default();
    let start = setup.url(&format!("/login/sso/redirect?redirectUrl={}", escape(CLIENT)));
    let choices = browser.follow(&start).await.links();
    let request = browser.get(&choices[1]).await.location();
    let link = browser.get(&setup.other.answer(&request, json!({ "sub": "1" }))).await.location();
    assert!(setup.redeem(&link).await.text("user_id").starts_with("@ada3:"));
}

#[tokio::test]
async fn an_existing_account_is_linked_if_the_operator_says_so_and_only_once() {
    let setup =
        Setup::start(json!({ "link_existing_accounts": true, "create_accounts": false })).await;
    let ada = setup.server.user("ada").await;
    let as_stranger = async |name: &str| {
        let page = setup.sign_on(CLIENT, json!({ "sub": "2", "preferred_username": name })).await;
        page.refused(403, "You have no account");
    };
    for name in ["ada@elsewhere.test", &ada.id, "eve", "ADA"] {
        as_stranger(name).await;
    }
    assert_eq!(setup.log_in("1", "ada").await.id, ada.id);
    as_stranger("ada").await;
}

#[tokio::test]
async fn a_link_that_a_restore_has_lost_goes_back_to_its_person_and_not_to_a_namesake() {
    let mut setup = Setup::start(json!({ "link_existing_accounts": true })).await;
    let ada = setup.server.user("ada").await;
    let world = World::new();
    let copy = copy_disk(&world, &mut setup.server).await;
    assert_eq!(setup.log_in("1", "ada").await.id, ada.id);

    put_data_back(&copy, &mut setup.server).await;

    assert_eq!(localpart(&setup.log_in("2", "ada").await), "ada2");
    assert_eq!(setup.log_in("1", "countess").await.id, ada.id);
}

#[tokio::test]
async fn only_those_with_the_required_claims_get_in_and_only_while_they_have_them() {
    let setup = Setup::start(json!({ "required_claims": { "groups": "members" } })).await;
    for groups in [json!(["cooks", "members"]), json!("members")] {
        setup.sign_on(CLIENT, json!({ "groups": groups })).await.location();
    }
    for claims in [json!({}), json!({ "groups": ["former members"] })] {
        setup.sign_on(CLIENT, claims).await.refused(403, "not among those");
    }
    setup.server.logs("for want of the required claims").await;
}

#[tokio::test]
async fn a_deactivated_user_gets_neither_a_session_nor_a_new_account() {
    let setup = Setup::start(json!({})).await;
    let ada = setup.log_in("1", "ada").await;
    let earlier = setup.sign_on(CLIENT, json!({})).await.location();
    let operator = setup.server.client().with_token(&setup.server.operator_token());
    operator.post(&format!("/_synapse/admin/v1/deactivate/{}", ada.id), json!({})).await.ok();

    setup.redeem(&earlier).await.refused(403, "M_USER_DEACTIVATED");
    setup.sign_on(CLIENT, json!({})).await.refused(403, "deactivated");
    setup.server.logs("a login failed").await;
}

#[tokio::test]
async fn with_passwords_off_a_password_is_good_for_nothing() {
    let mut setup = Setup::start(json!({ "link_existing_accounts": true })).await;
    let ada = setup.server.user("ada").await;
    setup.server.set("login.passwords", false).crash_and_restart().await;
    let client = setup.server.client();

    let flows = texts(&client.get("/login").await.ok()["flows"], "/type");
    assert!(flows.contains(&"m.login.sso".into()) && !flows.contains(&"m.login.password".into()));
    let identifier = json!({ "type": "m.id.user", "user": "ada" });
    let auth =
        json!({ "type": "m.login.password", "identifier": identifier, "password": PASSWORD });
    client.post("/login", auth.clone()).await.refused(403, "M_FORBIDDEN");
    ada.post("/account/deactivate", json!({ "auth": auth })).await.refused(403, "M_FORBIDDEN");
    ada.post("/account/password", json!({ "new_password": "x" })).await.refused(403, "M_FORBIDDEN");
    let registration = json!({ "username": "eve", "auth": { "type": "m.login.dummy" } });
    client.post("/register", registration).await.refused(403, "M_FORBIDDEN");

    assert_eq!(setup.log_in("1", "ada").await.id, ada.id);
    let challenge = ada.post("/account/deactivate", json!({})).await.body;
    assert_eq!(challenge["flows"], json!([{ "stages": ["m.login.sso"] }]));
}

#[tokio::test]
async fn a_closed_account_does_not_keep_another_person_of_that_name_out() {
    let setup = Setup::start(json!({ "link_existing_accounts": true })).await;
    let first = setup.log_in("1", "sam").await;
    let operator = setup.server.client().with_token(&setup.server.operator_token());
    operator.post(&format!("/_synapse/admin/v1/deactivate/{}", first.id), json!({})).await.ok();
    assert!(setup.log_in("2", "sam").await.id.starts_with("@sam2:"));
}

#[tokio::test]
async fn an_admin_is_told_that_external_ids_cannot_be_set() {
    let setup = Setup::start(json!({})).await;
    let path = format!("/_synapse/admin/v2/users/{}", setup.server.user("ada").await.id);
    let operator = setup.server.client().with_token(&setup.server.operator_token());
    let link = json!({ "external_ids": [{ "auth_provider": "oidc", "external_id": "1" }] });
    operator.put(&path, link).await.refused(400, "M_INVALID_PARAM");
    operator.put(&path, json!({ "external_ids": [] })).await.ok();
}

#[tokio::test]
async fn a_claim_of_an_odd_type_in_the_user_info_keeps_nobody_out() {
    let setup = Setup::start(json!({})).await;
    let odd = json!({ "name": "Ada L.", "locale": { "language": "en" }, "picture": [], "address": "Weir" });
    let link = setup.sign_on(CLIENT, json!({ "userinfo": odd })).await.location();
    let ada = User::from_login(&setup.server.client(), setup.redeem(&link).await);
    assert_eq!(ada.get(&format!("/profile/{}", ada.id)).await.text("displayname"), "Ada L.");
}

#[tokio::test]
async fn a_claim_of_an_odd_type_in_the_id_token_keeps_nobody_out() {
    let setup = Setup::start(json!({})).await;
    let page = setup.sign_on(CLIENT, json!({ "locale": { "language": "en" } })).await;
    setup.redeem(&page.location()).await.ok();
}

#[tokio::test]
async fn after_an_empty_disk_it_gives_out_no_name_until_registration_is_opened() {
    let mut setup = Setup::start(json!({})).await;
    setup.log_in("1", "ada").await;

    keep_only_the_key(&mut setup.server).await;

    let page = setup.sign_on(CLIENT, json!({ "sub": "2", "preferred_username": "ada" })).await;
    page.refused(403, "Registration is closed");
    assert!(setup.server.command("users").arg("open-registration").status().unwrap().success());
    assert_eq!(localpart(&setup.log_in("1", "ada").await), "ada");
}

#[tokio::test]
async fn a_lost_name_that_the_ledger_knows_goes_only_to_its_owner() {
    let mut setup = Setup::start(json!({})).await;
    setup.log_in("1", "ada").await;
    setup.server.user("bob").await;

    lose_all_but_the_key_and_the_ledger(&mut setup.server).await;

    assert_eq!(localpart(&setup.log_in("2", "ada").await), "ada2");
    assert_eq!(localpart(&setup.log_in("1", "countess").await), "ada");
    let page = setup.sign_on(CLIENT, json!({ "sub": "3", "preferred_username": "bob" })).await;
    page.refused(403, "an account that was lost");
    setup.server.returning_user("bob").await;
    let page = setup.sign_on(CLIENT, json!({ "sub": "3", "preferred_username": "bob" })).await;
    page.refused(403, "an account that was lost");
}

#[tokio::test]
async fn a_person_who_was_deactivated_gets_no_new_account_after_a_lost_disk() {
    let mut setup = Setup::start(json!({})).await;
    setup.log_in("1", "eve").await;
    assert!(setup.server.command("users").args(["deactivate", "eve"]).status().unwrap().success());

    lose_all_but_the_key_and_the_ledger(&mut setup.server).await;

    let page = setup.sign_on(CLIENT, json!({ "sub": "1", "preferred_username": "eve" })).await;
    page.refused(403, "deactivated");
}
