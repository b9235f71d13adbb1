use std::{
    env, fs,
    io::{self, BufRead, BufReader},
    os::unix::process::ExitStatusExt,
    process::Stdio,
    time::{Duration, SystemTime},
};

use tempfile::TempDir;
use wade_lab_faults::{Fsync, Limits, Status};

use crate::{eventually, role, subject::Subject};

#[tokio::test]
async fn a_paused_server_answers_once_it_is_resumed() {
    let mut subject = Subject::start().await;
    subject.server.pause().await.unwrap();
    let answer = subject.send("rows");
    assert_eq!(
        (subject.server.status().unwrap(), state(subject.server.id().unwrap())),
        (Status::Paused, Some('T'))
    );

    subject.server.resume().unwrap();
    assert_eq!(io::read_to_string(answer).unwrap(), "0");
    assert_eq!(subject.server.status().unwrap(), Status::Running);
}

#[tokio::test]
async fn sigterm_reaches_even_a_paused_server() {
    let mut subject = Subject::start().await;
    subject.server.pause().await.unwrap();
    assert_eq!(
        subject.server.terminate(Duration::from_secs(120)).await.unwrap().signal(),
        Some(15)
    );
    assert_eq!(subject.server.status().unwrap(), Status::Stopped);
}

#[tokio::test]
async fn a_server_that_ended_by_itself_is_told_from_one_that_was_killed() {
    let mut subject = Subject::start().await;
    subject.send("exit 3");
    eventually(|| matches!(subject.server.status().unwrap(), Status::Crashed(exit) if exit.code() == Some(3))).await;
    subject.server.kill().await.expect_err("there is nothing to kill");
    subject.restart().await;
}

#[tokio::test]
async fn usage_adds_up_across_restarts() {
    let mut subject = Subject::start().await;
    subject.tell("hold-mib 64");
    subject.send("spin");
    eventually(|| subject.server.sample().unwrap().cpu >= Duration::from_millis(200)).await;
    subject.server.kill().await.unwrap();
    subject.restart().await;

    let usage = subject.server.sample().unwrap();
    assert!(usage.cpu >= Duration::from_millis(200), "{usage:?}");
    assert!(usage.rss_bytes < 64 << 20 && usage.peak_rss_bytes > 64 << 20, "{usage:?}");
    assert!((1..usage.rss_bytes).contains(&usage.private_bytes), "{usage:?}");
}

#[tokio::test]
async fn a_server_is_held_to_its_cores_and_its_memory() {
    let mut subject =
        Subject::with(Limits { cores: Some(1), memory_bytes: Some(64 << 20) }, Fsync::Real).await;
    assert_eq!(subject.ask("cores"), "1");
    subject.server.sample().unwrap();
    subject.tell("hold-mib 64");
    subject.server.sample().unwrap();
    eventually(|| subject.server.status().unwrap() == Status::OutOfMemory).await;
}

#[tokio::test]
async fn a_server_finds_its_limit_on_memory_in_its_cgroup() {
    let limits = Limits { cores: None, memory_bytes: Some(100_000_000) };
    let subject = Subject::with(limits, Fsync::Real).await;
    for file in ["system.slice/memory.max", "memory/memory.limit_in_bytes"] {
        assert_eq!(subject.ask(&format!("read /sys/fs/cgroup/{file}")), "100000000");
    }
}

#[tokio::test]
async fn skew_moves_the_wall_clock_at_once_and_lasts_across_a_restart() {
    const DAY_MS: i64 = 86_400_000;
    let days_ahead = |subject: &Subject| {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        ["now", "sqlite-now"]
            .map(|clock| ((subject.ask(clock).parse::<f64>().unwrap() - now) / 86_400.0).round())
    };
    let mut subject = Subject::start().await;
    assert_eq!(days_ahead(&subject), [0.0; 2]);

    assert_eq!(subject.server.skew_clock(3 * DAY_MS), 0);
    assert_eq!(days_ahead(&subject), [3.0; 2]);

    subject.server.kill().await.unwrap();
    assert!(subject.server.skew_clock(-2 * DAY_MS) >= 2);
    subject.restart().await;
    assert_eq!(days_ahead(&subject), [-2.0; 2]);
}

#[tokio::test]
async fn nothing_outlives_a_lab_that_is_killed() {
    let dir = TempDir::new().unwrap();
    let mut lab = role("process::role_lab");
    let mut lab =
        lab.env("LAB", "1").env("TMPDIR", dir.path()).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(lab.stdout.take().unwrap()).lines().map(Result::unwrap);
    let servers: Vec<u32> =
        lines.filter_map(|line| line.strip_prefix("server ")?.parse().ok()).take(2).collect();
    assert_eq!(servers.iter().filter_map(|&id| state(id)).count(), 2);

    lab.kill().unwrap();
    lab.wait().unwrap();
    eventually(|| servers.iter().all(|&id| matches!(state(id), None | Some('Z')))).await;
}

#[tokio::test]
#[ignore = "the body of a process that other tests start"]
async fn role_lab() {
    if env::var_os("LAB").is_some() {
        let (running, mut paused) = (Subject::start().await, Subject::start().await);
        paused.server.pause().await.unwrap();
        for subject in [&running, &paused] {
            println!("\nserver {}", subject.server.id().unwrap());
        }
        tokio::time::sleep(Duration::from_secs(120)).await;
    }
}

/// The letter that `ps` would show.
fn state(id: u32) -> Option<char> {
    fs::read_to_string(format!("/proc/{id}/stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}
