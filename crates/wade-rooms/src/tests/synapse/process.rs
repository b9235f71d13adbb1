//! `answers.py`, running once for each thread that asks.

use std::{
    cell::RefCell,
    env,
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
};

use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

struct Process {
    child: Child,
    answers: BufReader<ChildStdout>,
}

/// Calls the method `name` of the script's `Room`.
pub(in crate::tests) fn ask<T: DeserializeOwned>(name: &str, question: impl Serialize) -> T {
    thread_local!(static PROCESS: RefCell<Process> = RefCell::new(Process::start()));
    let mut line = String::new();
    PROCESS.with_borrow_mut(|Process { child, answers }| {
        let question = format!("{}\n", json!([name, question]));
        child.stdin.as_mut().unwrap().write_all(question.as_bytes()).unwrap();
        answers.read_line(&mut line).unwrap();
    });
    serde_json::from_str::<Result<T, String>>(&line).unwrap().expect("Synapse raised an error")
}

impl Process {
    fn start() -> Self {
        // This program is in `<target>/<profile>/deps/`.
        let target = env::current_exe().unwrap().ancestors().nth(3).unwrap().to_owned();
        let mut child = Command::new(target.join("tmp/interop/python/bin/python"))
            .args(["-c", include_str!("answers.py")])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("`cargo xtask interop` installs Synapse");
        Self { answers: BufReader::new(child.stdout.take().unwrap()), child }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Waiting closes its input, at the end of which it exits.
        self.child.wait().unwrap();
    }
}
