//! `wade users`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use http::Method;
use ruma::OwnedRoomId;
use serde_json::{Value, json};

use super::table::{self, flags, text, time};
use crate::admin_api::{Api, EVERYTHING, NotFound, items};
use crate::secrets::new_password;

const POLL_EVERY: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List every account.
    List,
    /// Create an account, and print its password.
    Create {
        user: String,
        /// Make the user an admin.
        #[arg(long)]
        admin: bool,
    },
    /// Let people register again, after a lost disk has closed that.
    OpenRegistration,
    /// Log a user out everywhere, and print a new password.
    ResetPassword { user: String },
    /// Make a user an admin.
    Promote { user: String },
    /// Make an admin an ordinary user.
    Demote { user: String },
    /// Send a user a message in the name of the server.
    Notify { user: String, text: String },
    /// Let a user read and leave, but not send, join or invite.
    Suspend { user: String },
    /// End a suspension.
    Unsuspend { user: String },
    /// Let a user do nothing at all, without logging them out.
    Lock { user: String },
    /// End a lock.
    Unlock { user: String },
    /// Lift the rate limits of a user, such as a moderation bot.
    Exempt { user: String },
    /// End an exemption.
    Unexempt { user: String },
    /// Close an account, and leave its rooms. Redact its messages first, if you mean to.
    Deactivate {
        user: String,
        /// Also keep its messages from everybody who was not in the room at the time.
        #[arg(long)]
        erase: bool,
    },
    /// Redact all messages of a user, who may be on another server.
    Redact {
        user: String,
        /// Only in this room.
        #[arg(long)]
        room: Option<OwnedRoomId>,
        /// Everybody in the room can read it.
        #[arg(long)]
        reason: Option<String>,
    },
}

impl Command {
    pub(super) async fn run(self, api: &Api) -> Result<()> {
        let call = async |method, path: &str, user: &str, body: Value| {
            api.call(method, &format!("{path}/{}", api.user(user)), body).await
        };
        let change = async |user: &str, changes: Value| {
            // Otherwise a misspelt name would create an account.
            call(Method::GET, "v2/users", user, Value::Null).await?;
            call(Method::PUT, "v2/users", user, changes).await
        };
        let exemption = |user: &str| format!("v1/users/{}/override_ratelimit", api.user(user));
        let password = new_password(api.min_password_length);
        match self {
            Self::List => list(api).await?,
            Self::Create { user, admin } => {
                // After any other failure, the password of an account could be replaced.
                match call(Method::GET, "v2/users", &user, Value::Null).await {
                    Ok(_) => bail!("{user} exists already"),
                    Err(error) if error.is::<NotFound>() => {}
                    Err(error) => return Err(error),
                }
                let body = json!({ "password": password, "admin": admin });
                let account = call(Method::PUT, "v2/users", &user, body).await?;
                println!("Created {}, with the password {password}", text(&account["name"]));
            }
            Self::OpenRegistration => {
                api.call(Method::POST, "/_wade/admin/v1/registration/open", json!({})).await?;
                println!("People can register as `registration.mode` says");
            }
            Self::ResetPassword { user } => {
                call(Method::POST, "v1/reset_password", &user, json!({ "new_password": password }))
                    .await?;
                println!("Logged {user} out everywhere. The new password is {password}");
            }
            Self::Promote { user } => {
                change(&user, json!({ "admin": true })).await?;
                println!("{user} is an admin");
            }
            Self::Demote { user } => {
                change(&user, json!({ "admin": false })).await?;
                println!("{user} is not an admin");
            }
            Self::Notify { user, text } => {
                let account = call(Method::GET, "v2/users", &user, Value::Null).await?;
                let content = json!({ "msgtype": "m.text", "body": text });
                let notice = json!({ "user_id": account["name"], "content": content });
                api.call(Method::POST, "v1/send_server_notice", notice).await?;
                println!("{user} has been sent the notice");
            }
            Self::Suspend { user } => {
                call(Method::PUT, "v1/suspend", &user, json!({ "suspend": true })).await?;
                println!("{user} is suspended");
            }
            Self::Unsuspend { user } => {
                call(Method::PUT, "v1/suspend", &user, json!({ "suspend": false })).await?;
                println!("{user} is not suspended");
            }
            Self::Lock { user } => {
                change(&user, json!({ "locked": true })).await?;
                println!("{user} is locked");
            }
            Self::Unlock { user } => {
                change(&user, json!({ "locked": false })).await?;
                println!("{user} is not locked");
            }
            Self::Exempt { user } => {
                api.call(Method::POST, &exemption(&user), json!({})).await?;
                println!("{user} has no rate limits");
            }
            Self::Unexempt { user } => {
                api.call(Method::DELETE, &exemption(&user), json!({})).await?;
                println!("{user} has the usual rate limits");
            }
            Self::Deactivate { user, erase } => {
                call(Method::POST, "v1/deactivate", &user, json!({ "erase": erase })).await?;
                println!("{user} is deactivated");
            }
            Self::Redact { user, room, reason } => redact(api, &user, room, reason).await?,
        }
        Ok(())
    }
}

async fn list(api: &Api) -> Result<()> {
    let answer = api.get(&format!("v2/users?deactivated=true&locked=true&{EVERYTHING}")).await?;
    let row = |user: &Value| {
        let flags = flags(user, &["admin", "suspended", "locked", "deactivated", "erased"]);
        [text(&user["name"]), flags, time(&user["last_seen_ts"]), text(&user["displayname"])]
    };
    table::print(["USER", "IS", "LAST SEEN", "NAME"], items(&answer["users"]).map(row))
}

async fn redact(
    api: &Api,
    user: &str,
    room: Option<OwnedRoomId>,
    reason: Option<String>,
) -> Result<()> {
    let body = json!({ "rooms": room.as_slice(), "reason": reason, "limit": u32::MAX });
    let job = api.call(Method::POST, &format!("v1/user/{}/redact", api.user(user)), body).await?;
    let path = format!("v1/user/redact_status/{}", text(&job["redact_id"]));
    let mut progress = api.get(&path).await?;
    while progress["status"] == "active" {
        tokio::time::sleep(POLL_EVERY).await;
        progress = api.get(&path).await.context("the job goes on, but cannot be watched")?;
    }
    println!("Messages redacted: {}", progress["redacted"]);
    let failures = Vec::from_iter(progress["failed_redactions"].as_object().into_iter().flatten());
    for (id, why) in &failures {
        println!("{}: {}", text(&id.as_str().into()), text(why));
    }
    ensure!(failures.is_empty(), "{} could not be redacted", failures.len());
    Ok(())
}
