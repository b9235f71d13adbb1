//! Durations as an operator writes them, in the settings and on the command line.

use std::time::Duration;

use serde::Deserialize;

const SPELLINGS: &str =
    r#"write it like "30s", "10min", "12h", "90d", "2weeks", "6months" or "1year""#;

/// A setting that is [parsed](parse) as a duration.
#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
pub(crate) struct Written(pub(crate) Duration);

impl TryFrom<toml::Value> for Written {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        parse(value.as_str().ok_or_else(|| format!("{value} has no unit: {SPELLINGS}"))?).map(Self)
    }
}

/// Refuses what can be read in two ways, since what has been erased too early cannot be restored.
pub(crate) fn parse(text: &str) -> Result<Duration, String> {
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err(format!(r#""{text}" could mean minutes or months: {SPELLINGS}"#));
    }
    match humantime::parse_duration(text) {
        Ok(Duration::ZERO) => Err(format!(
            r#""{text}" could mean at once or never: write "1s" or "100years", or leave it out for the default"#
        )),
        parsed => parsed.map_err(|_| format!(r#""{text}" is not a duration: {SPELLINGS}"#)),
    }
}
