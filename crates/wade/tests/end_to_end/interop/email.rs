//! Email addresses and forgotten passwords, through a real SMTP server.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
};

use super::installed;
use crate::{
    harness::{Answer, Browser, PASSWORD, Port, Server, User, World, in_time, texts},
    moderating::log_in,
    oauth::{post, ticket, with_oauth},
};

const ADDRESS: &str = "ada@mail.test";

struct Scene {
    server: Server,
    ada: User,
    smtp: Child,
    mail: Lines<BufReader<ChildStdout>>,
    port: Port,
}

impl Scene {
    async fn new() -> Self {
        let (port, script) =
            (Port::reserve(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/smtp_server.py"));
        let mut command = Command::new(installed("smtp/bin/python"));
        command.args([script, &port.address().port().to_string()]).kill_on_drop(true);
        let mut smtp = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut mail = BufReader::new(smtp.stdout.take().unwrap()).lines();
        in_time("the SMTP server listens", mail.next_line()).await.unwrap().unwrap();
        let mut server = Server::new(&World::new());
        server
            .set("email.smtp_url", format!("smtp://{}", port.address()))
            .set("email.from", "Wade <wade@home.test>");
        let server = with_oauth(server).await;
        Self { ada: server.user("ada").await, server, smtp, mail, port }
    }

    /// The link in the next email, which must be Ada's.
    async fn link(&mut self) -> String {
        let line = in_time("an email comes", self.mail.next_line()).await.unwrap().unwrap();
        let email: Value = serde_json::from_str(&line).unwrap();
        assert_eq!(email["to"], json!([ADDRESS]));
        email["text"]
            .as_str()
            .unwrap()
            .lines()
            .find(|it| it.starts_with("http"))
            .unwrap()
            .to_owned()
    }

    async fn ask(&self, purpose: &str, address: &str, attempt: u32) -> Answer {
        let body = json!({ "client_secret": "hush", "email": address, "send_attempt": attempt });
        self.server.client().post(&format!("/account/{purpose}/email/requestToken"), body).await
    }

    async fn reset(&self, sid: &str, secret: &str) -> Answer {
        let auth = json!({ "type": "m.login.email.identity", "threepid_creds": { "sid": sid, "client_secret": secret } });
        self.server
            .client()
            .post("/account/password", json!({ "auth": auth, "new_password": "new" }))
            .await
    }

    async fn confirmed(&mut self, purpose: &str) -> String {
        let sid = self.ask(purpose, " Ada@Mail.Test", 1).await.text("sid");
        post(&self.link().await, &[]).await;
        sid
    }
}

async fn add(user: &User, sid: &str, password: &str) -> Answer {
    let auth = json!({ "type": "m.login.password", "user": user.id, "password": password });
    user.post("/account/3pid/add", json!({ "sid": sid, "client_secret": "hush", "auth": auth }))
        .await
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_password_is_reset_once_and_only_after_the_owner_of_the_address_has_confirmed() {
    let mut scene = Scene::new().await;
    let sid = scene.confirmed("3pid").await;
    assert_eq!(add(&scene.ada, &sid, "guess").await.status, 401);
    add(&scene.ada, &sid, PASSWORD).await.ok();
    scene.server.crash_and_restart().await;
    assert_eq!(
        texts(&scene.ada.get("/account/3pid").await.ok()["threepids"], "/address"),
        [ADDRESS]
    );

    scene.ask("password", "nobody@mail.test", 1).await.text("sid");
    let sid = scene.ask("password", ADDRESS, 1).await.text("sid");
    assert_eq!(scene.ask("password", ADDRESS, 1).await.text("sid"), sid);
    let link = scene.link().await;
    Browser::default().get(&link).await;
    post(&format!("{link}x"), &[]).await.refused(403, "wrong, used or expired");
    assert_eq!(scene.reset(&sid, "hush").await.status, 401);
    post(&link, &[]).await;
    assert_eq!(scene.reset(&sid, "guess").await.status, 401);
    scene.reset(&sid, "hush").await.ok();

    assert_eq!(scene.reset(&sid, "hush").await.status, 401);
    scene.ada.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    let identifier = json!({ "type": "m.id.thirdparty", "medium": "email", "address": ADDRESS });
    let login = json!({ "type": "m.login.password", "identifier": identifier, "password": "new" });
    assert_eq!(scene.server.client().post("/login", login).await.text("user_id"), scene.ada.id);
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_link_serves_only_its_own_purpose_and_only_while_the_address_is_the_accounts() {
    let mut scene = Scene::new().await;
    let sid = scene.confirmed("3pid").await;
    add(&scene.ada, &sid, PASSWORD).await.ok();
    let to_add = scene.confirmed("3pid").await;
    scene.reset(&to_add, "hush").await.refused(403, "M_FORBIDDEN");
    add(&scene.server.user("eve").await, &to_add, PASSWORD).await.refused(400, "M_THREEPID_IN_USE");

    let to_reset = scene.confirmed("password").await;
    scene
        .ada
        .post("/account/3pid/delete", json!({ "medium": "email", "address": ADDRESS }))
        .await
        .ok();
    scene.reset(&to_reset, "hush").await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn the_servers_own_pages_add_an_address_and_reset_a_password_without_any_client() {
    let mut scene = Scene::new().await;
    let base = format!("http://{}/_wade", scene.ada.address());
    let account = format!("{base}/account");
    post(&account, &[("ticket", &ticket(&account).await), ("add_email", ADDRESS)]).await;
    post(&scene.link().await, &[]).await;

    post(&format!("{base}/email/forgotten"), &[("email", ADDRESS)]).await;
    let link = scene.link().await;
    for _ in 0..2 {
        assert!(post(&link, &[("new_password", "new")]).await.text().contains("Confirmed"));
    }

    post(&link, &[("new_password", "newer")]).await.refused(403, "used");
    log_in(&scene.server, "ada", "new").await.ok();
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_malformed_address_a_flood_and_a_dead_smtp_server_each_get_a_clear_error() {
    let mut scene = Scene::new().await;
    scene
        .ask("3pid", "ada@mail.test\r\nBcc: eve@mail.test", 1)
        .await
        .refused(400, "M_INVALID_PARAM");
    for attempt in 1..=5 {
        scene.ask("3pid", ADDRESS, attempt).await.ok();
    }
    scene.ask("3pid", ADDRESS, 6).await.refused(429, "M_LIMIT_EXCEEDED");
    scene.smtp.kill().await.unwrap();
    scene.ask("3pid", "bob@mail.test", 1).await.refused(502, "M_UNKNOWN");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_change_of_password_ends_the_link_that_would_add_a_thiefs_address() {
    let mut scene = Scene::new().await;
    let account = format!("http://{}/_wade/account", scene.ada.address());
    post(&account, &[("ticket", &ticket(&account).await), ("add_email", ADDRESS)]).await;
    post(&account, &[("ticket", &ticket(&account).await), ("new_password", "new")]).await;

    post(&scene.link().await, &[]).await.refused(403, "expired");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_link_in_an_email_outlasts_a_restart() {
    let mut scene = Scene::new().await;
    let sid = scene.ask("3pid", ADDRESS, 1).await.text("sid");
    let link = scene.link().await;

    scene.server.crash_and_restart().await;

    post(&link, &[]).await;
    assert_eq!(add(&scene.ada, &sid, PASSWORD).await.status, 200, "a restart ends a link");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_reset_is_mailed_and_works_once_though_the_server_restarts_at_each_step() {
    let mut scene = Scene::new().await;
    let sid = scene.confirmed("3pid").await;
    add(&scene.ada, &sid, PASSWORD).await.ok();
    let (dead, url) = (Port::reserve(), |port: &Port| format!("smtp://{}", port.address()));
    scene.server.set("email.smtp_url", url(&dead)).crash_and_restart().await;
    let sid = scene.ask("password", ADDRESS, 1).await.text("sid");

    scene.server.set("email.smtp_url", url(&scene.port)).crash_and_restart().await;
    assert_eq!(scene.ask("password", ADDRESS, 1).await.text("sid"), sid);
    post(&scene.link().await, &[]).await;
    scene.server.crash_and_restart().await;
    scene.reset(&sid, "hush").await.ok();
    scene.server.crash_and_restart().await;

    assert_eq!(scene.reset(&sid, "hush").await.status, 401);
}
