//! What an operator does about users, rooms and files, from the command line, and what a
//! room does through its policy server.

mod ban_lists;
mod invites;
mod keys;
mod media;
mod notices;
mod policy_servers;
mod reports;
mod rooms;
mod servers;
mod standing;
mod tokens;
mod tools;
mod users;

use serde_json::{Value, json};

use crate::harness::{Answer, Server, User};

/// Runs `wade` with the words of `line`, and gives what it printed or its complaint.
async fn try_wade(server: &Server, line: &str) -> Result<String, String> {
    let mut words = line.split(' ');
    let mut command = server.command(words.next().unwrap());
    command.args(words);
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    let [printed, complaint] =
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(printed) } else { Err(printed + &complaint) }
}

async fn wade(server: &Server, line: &str) -> String {
    try_wade(server, line).await.unwrap()
}

async fn admin(server: &Server, name: &str) -> User {
    let user = server.user(name).await;
    wade(server, &format!("users promote {name}")).await;
    user
}

fn last_word(text: &str) -> &str {
    text.split_whitespace().last().unwrap()
}

/// The line of `text` that has `part`.
#[track_caller]
fn line_with<'t>(text: &'t str, part: &str) -> &'t str {
    text.lines().find(|line| line.contains(part)).unwrap_or_else(|| panic!("no {part} in {text}"))
}

pub(crate) async fn log_in(server: &Server, user: &str, password: &str) -> Answer {
    let body = json!({ "type": "m.login.password", "user": user, "password": password });
    server.client().post("/login", body).await
}

/// Waits until `observer` is told that `user` has left `room`.
pub(crate) async fn sees_leave(observer: &User, room: &str, user: &User) {
    let is_leave =
        |it: &Value| it["state_key"] == user.id && it["content"]["membership"] == "leave";
    let find = |sync: &Value| {
        sync["rooms"]["join"][room]["timeline"]["events"]
            .as_array()?
            .iter()
            .any(is_leave)
            .then_some(())
    };
    observer.sync_until("the user has left", find).await;
}
