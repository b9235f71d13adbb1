//! The workspace's test programs, and the tests in them.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::shell::{cargo, command, output_of};

pub(crate) const END_TO_END: &str = "end_to_end";
/// The simulator's usual seeds.
pub(crate) const SEEDS: &str = "seeds";
pub(crate) const STORIES: &str = "known_issues";

/// One test program.
pub(crate) struct Suite {
    pub name: String,
    pub is_library: bool,
    program: PathBuf,
    package: PathBuf,
}

pub(crate) struct Test<'s> {
    pub suite: &'s Suite,
    pub name: String,
    pub is_ignored: bool,
}

pub(crate) fn build() -> Result<Vec<Suite>> {
    let mut build =
        cargo("test --locked --workspace --no-run --message-format json-render-diagnostics");
    let output = build.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "the tests do not build");
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let messages: Vec<Value> = messages.collect::<Result<_, _>>()?;
    let suites = Vec::from_iter(messages.iter().filter_map(Suite::from_message));
    for name in [END_TO_END, SEEDS, STORIES] {
        ensure!(suites.iter().any(|it| it.name == name), "cargo has not built the tests `{name}`");
    }
    Ok(suites)
}

impl Suite {
    fn from_message(message: &Value) -> Option<Self> {
        let program = message["executable"].as_str().filter(|_| message["profile"]["test"] == true);
        Some(Self {
            name: message["target"]["name"].as_str()?.to_owned(),
            is_library: message["target"]["kind"][0] == "lib",
            program: program?.into(),
            package: PathBuf::from(message["manifest_path"].as_str()?).parent()?.into(),
        })
    }

    pub(crate) fn command(&self, arguments: &str) -> Command {
        let mut command = command(&self.program, arguments);
        command.current_dir(&self.package);
        command
    }

    pub(crate) fn tests(&self) -> Result<Vec<Test<'_>>> {
        let ignored = self.list("--ignored")?;
        let test = |name| Test { suite: self, is_ignored: ignored.contains(&name), name };
        Ok(self.list("--include-ignored")?.into_iter().map(test).collect())
    }

    fn list(&self, which: &str) -> Result<Vec<String>> {
        let list = output_of(self.command("--list --format terse").arg(which))?;
        Ok(list.lines().filter_map(|line| line.strip_suffix(": test")).map(From::from).collect())
    }
}

impl Test<'_> {
    pub(crate) fn command(&self) -> Command {
        // What a test has printed is not lost if it hangs and is killed.
        let mut command = self.suite.command("--include-ignored --nocapture --exact");
        command.arg(&self.name);
        command
    }

    /// Whether its name has any of these in it, as with the filters of `cargo test`.
    pub(crate) fn matches(&self, filters: &[impl AsRef<str>]) -> bool {
        filters.iter().any(|filter| self.name.contains(filter.as_ref()))
    }
}
