//! Printing what the server has answered. Strangers wrote some of it, so none of it may steer the terminal.

use std::{
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use serde_json::Value;

/// A value on one line, without control characters. `null` is empty.
pub(super) fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.replace(char::is_control, " "),
        other => other.to_string().replace(char::is_control, " "),
    }
}

/// A time that is given in milliseconds since 1970, in UTC. One beyond the year 9999 is left as it is.
pub(super) fn time(value: &Value) -> String {
    const END_OF_9999_MS: u64 = 253_402_300_800_000;
    let time = value.as_u64().filter(|&ms| ms < END_OF_9999_MS).map(Duration::from_millis);
    time.map_or_else(
        || text(value),
        |time| humantime::format_rfc3339_seconds(UNIX_EPOCH + time).to_string(),
    )
}

/// Those of `names` that are true in `object`.
pub(super) fn flags(object: &Value, names: &[&str]) -> String {
    let set = names.iter().filter(|&&name| object[name] == true);
    Vec::from_iter(set.filter_map(|name| name.rsplit('.').next())).join(",")
}

pub(super) fn print<const N: usize>(
    heading: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Result<()> {
    let rows = Vec::from_iter([heading.map(str::to_owned)].into_iter().chain(rows));
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        match writeln!(io::stdout(), "{}", Vec::from_iter(cells).join("  ").trim_end()) {
            // Whoever reads it, such as `head`, has had enough.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
            written => written?,
        }
    }
    Ok(())
}
