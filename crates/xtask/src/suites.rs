//! The workspace's test programs. `cargo test` would run them one after another.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::shell::{cargo, command};

pub(crate) const END_TO_END: &str = "end_to_end";
/// The simulator's usual seeds.
pub(crate) const SEEDS: &str = "seeds";

pub(crate) struct Suites(Vec<Suite>);

struct Suite {
    name: String,
    program: PathBuf,
    package: PathBuf,
}

impl Suites {
    pub(crate) fn build() -> Result<Self> {
        let mut build =
            cargo("test --locked --workspace --no-run --message-format json-render-diagnostics");
        let output = build.stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "the tests do not build");
        let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let messages: Vec<Value> = messages.collect::<Result<_, _>>()?;
        Ok(Self(messages.iter().filter_map(Suite::from_message).collect()))
    }

    /// A command for each program whose name is wanted.
    pub(crate) fn commands(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Command>> {
        let wanted = self.0.iter().filter(|suite| is_wanted(&suite.name));
        let commands = Vec::from_iter(wanted.map(|suite| {
            let mut command = command(&suite.program, "");
            command.current_dir(&suite.package);
            command
        }));
        ensure!(!commands.is_empty(), "cargo has not built the tests that were expected");
        Ok(commands)
    }
}

impl Suite {
    fn from_message(message: &Value) -> Option<Self> {
        let program = message["executable"].as_str().filter(|_| message["profile"]["test"] == true);
        Some(Self {
            name: message["target"]["name"].as_str()?.to_owned(),
            program: program?.into(),
            package: PathBuf::from(message["manifest_path"].as_str()?).parent()?.into(),
        })
    }
}
