//! `wade tokens`.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use http::Method;
use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};

use super::table::{self, text, time};
use crate::admin_api::{Api, escape, items};

const PATH: &str = "v1/registration_tokens";

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List the tokens that admins have made.
    List,
    /// Make a token, and print it. It works while `registration.mode` is "token".
    Create {
        /// How many accounts it makes.
        #[arg(long, default_value_t = 1)]
        uses: u32,
        /// For how long it works, as in 30min, 12h, 2days or 6months.
        #[arg(long, value_name = "TIME", default_value = "7days", value_parser = crate::duration::parse)]
        valid_for: Duration,
    },
    /// Delete a token. The accounts that it has made stay.
    Delete { token: String },
}

impl Command {
    pub(super) async fn run(self, api: &Api) -> Result<()> {
        match self {
            Self::List => {
                let row = |it: &Value| {
                    [
                        text(&it["token"]),
                        text(&it["completed"]),
                        text(&it["uses_allowed"]),
                        time(&it["expiry_time"]),
                    ]
                };
                let answer = api.get(PATH).await?;
                table::print(
                    ["TOKEN", "USED", "OF", "EXPIRES"],
                    items(&answer["registration_tokens"]).map(row),
                )?;
            }
            Self::Create { uses, valid_for } => {
                let expiry =
                    u128::from(MilliSecondsSinceUnixEpoch::now().get()) + valid_for.as_millis();
                let body = json!({ "uses_allowed": uses, "expiry_time": u64::try_from(expiry)? });
                let made = api.call(Method::POST, &format!("{PATH}/new"), body).await?;
                println!("{}", text(&made["token"]));
            }
            Self::Delete { token } => {
                api.call(Method::DELETE, &format!("{PATH}/{}", escape(&token)), Value::Null)
                    .await?;
                println!("The token is deleted");
            }
        }
        Ok(())
    }
}
