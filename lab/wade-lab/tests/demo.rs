//! The demo, as a person meets it, in a small room. It runs the `wade` that is beside `wade-lab`.

#![allow(clippy::unwrap_used, reason = "a failed step should fail its test, in helpers too")]

use std::{
    fs,
    io::{BufRead, BufReader, Read},
    net::TcpListener,
    path::Path,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

fn demo(folder: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_wade-lab"));
    command.args(["demo", "--servers", "12", "--budget", "ignore", "--out"]).arg(folder);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Stopped as by Ctrl-C when it is dropped.
struct Running {
    process: Child,
    page: String,
}

impl Running {
    fn start(folder: &Path) -> Self {
        let mut process = demo(folder).args(["--port", "0"]).spawn().unwrap();
        let lines = BufReader::new(process.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let page = lines.filter_map(|line| Some(line[line.find("http://")?..].to_owned())).next();
        let mut running = Self { process, page: page.unwrap_or_default() };
        assert!(!running.page.is_empty(), "{}", running.complaints());
        running
    }

    /// Waits for it to end.
    fn complaints(&mut self) -> String {
        let mut complaints = String::new();
        self.process.stderr.take().unwrap().read_to_string(&mut complaints).unwrap();
        complaints
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.process), Signal::INT).ok();
        self.process.wait().unwrap();
    }
}

/// A `wade serve` whose settings are under `folder`.
fn some_server(folder: &Path) -> Pid {
    let is_ours = |command: String| {
        command.contains("\0serve\0") && command.contains(folder.to_str().unwrap())
    };
    let mut processes = fs::read_dir("/proc").unwrap().flatten();
    let found =
        processes.find(|it| fs::read_to_string(it.path().join("cmdline")).is_ok_and(is_ours));
    Pid::from_raw(found.unwrap().file_name().to_str().unwrap().parse().unwrap()).unwrap()
}

#[test]
fn a_port_in_use_is_one_line_before_anything_else() {
    let (folder, taken) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = taken.local_addr().unwrap().port().to_string();
    let output = demo(folder.path()).args(["--port", &port]).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), complaint.lines().count()), (Some(2), 1), "{complaint}");
    assert!(complaint.contains(&port) && complaint.contains("--port"), "{complaint}");
}

/// One story, since servers are named by their addresses, and runs at the same time get different ones.
#[test]
#[ignore = "run by `cargo xtask interop`"]
fn a_person_joins_from_the_page_and_a_second_run_imports_nothing_and_reports_a_death() {
    let (folder, temporary) = (TempDir::new().unwrap(), Path::new(env!("CARGO_TARGET_TMPDIR")));
    let has_imported = || {
        let logs = fs::read_dir(folder.path().join("lab-logs")).unwrap();
        logs.flatten()
            .any(|log| fs::read_to_string(log.path()).unwrap().to_lowercase().contains("imported"))
    };
    let first = Running::start(folder.path());
    assert!(has_imported());
    let mut person = Command::new("node");
    person.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/demo_page.cjs"));
    person.arg(&first.page).arg(temporary);
    person.env("NODE_PATH", temporary.join("interop/node/node_modules"));
    assert!(person.env("CHROMIUM", temporary.join("interop/chromium")).status().unwrap().success());
    drop(first);

    let mut second = Running::start(folder.path());
    assert!(!has_imported());
    kill_process(some_server(folder.path()), Signal::KILL).unwrap();
    let complaints = second.complaints();
    assert!(
        complaints.lines().last().unwrap().contains("has ended with signal: 9"),
        "{complaints}"
    );
}
