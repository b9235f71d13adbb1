//! Every fault, shown to take effect on a real process.
//!
//! The processes are this same program, started again to run one of the ignored `role_` tests.

#![allow(clippy::unwrap_used, reason = "all of this is test code")]

mod disk;
mod links;
mod process;
mod subject;

use std::{
    env,
    ffi::OsString,
    net::{Ipv4Addr, SocketAddrV4},
    process::Command,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use tokio::net::TcpSocket;

fn role_args(test: &str) -> Vec<OsString> {
    ["--ignored", "--exact", "--nocapture", test].map(OsString::from).into()
}

fn role(test: &str) -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(role_args(test));
    command
}

/// A free port on a loopback address that no other test has, so that it stays free.
fn own_address() -> SocketAddrV4 {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    let own = (std::process::id() % 0x7fff + 0x8000) << 8 | NEXT.fetch_add(1, Ordering::Relaxed);
    let ip = Ipv4Addr::from_bits(127 << 24 | own);
    // It must not listen: a process that another test is starting keeps a copy of it for a moment.
    let probe = TcpSocket::new_v4().unwrap();
    probe.set_reuseaddr(true).unwrap();
    probe.bind((ip, 0).into()).unwrap();
    SocketAddrV4::new(ip, probe.local_addr().unwrap().port())
}

async fn eventually(mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.expect("it never came true");
}
