//! `wade reports`.

use anyhow::Result;
use clap::Subcommand;
use http::Method;
use serde_json::Value;

use super::table::{text, time};
use crate::admin_api::{Api, EVERYTHING, items};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show every report, the newest last.
    List,
    /// Delete a report that has been dealt with.
    Dismiss { id: u64 },
}

impl Command {
    pub(super) async fn run(self, api: &Api) -> Result<()> {
        match self {
            Self::List => {
                let answer =
                    api.get(&format!("/_wade/admin/v1/reports?dir=f&{EVERYTHING}")).await?;
                items(&answer["reports"]).for_each(print);
                println!("Reports waiting: {}", answer["total"]);
            }
            Self::Dismiss { id } => {
                api.call(Method::DELETE, &format!("v1/event_reports/{id}"), Value::Null).await?;
                println!("Report {id} is dismissed");
            }
        }
        Ok(())
    }
}

fn print(report: &Value) {
    println!(
        "Report {} by {}, at {}",
        report["id"],
        text(&report["user_id"]),
        time(&report["received_ts"])
    );
    let fields = [
        ("reason", &report["reason"]),
        ("user", &report["sender"]),
        ("room", &report["room_id"]),
        ("event", &report["event_id"]),
        ("content", &report["event_json"]["content"]),
        ("edit", &report["org.riverbendcommons.edit_json"]["content"]),
    ];
    for (name, value) in fields.into_iter().filter(|(_, value)| !value.is_null()) {
        println!("  {name:8} {}", text(value));
    }
    println!();
}
