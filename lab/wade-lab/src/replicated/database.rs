//! One node of the replicated database: etcd, Patroni and PostgreSQL.

use std::{
    env,
    fs::File,
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

use super::{
    places::{Place, Places},
    recipe::Recipe,
};

/// Runs the node until its own input is closed, which the kernel sees to however the lab ends. Then
/// it kills the node and removes its disk. PostgreSQL leaves the process group, so it is ended by
/// its number, with the signal that lets it save nothing and send nothing.
const UNTIL_DESTROYED: &str = r#"
    set -m
    "$0" "$@" </dev/null &
    read -r _
    pid_file=$1/postgresql/postmaster.pid
    kill -KILL -- -$!
    kill -QUIT "$(head -1 "$pid_file")"
    for _ in {1..500}; do [[ -e $pid_file ]] && sleep 0.02; done
    rm -rf "$1""#;

pub(crate) struct DatabaseNode {
    place: Place,
    command: Command,
    running: Option<Child>,
}

impl DatabaseNode {
    pub(super) fn new(
        recipe: &Recipe,
        places: &Places,
        place: Place,
        password: &str,
        log: &Path,
    ) -> Result<Self> {
        // Under root PostgreSQL runs as another user, who may be unable to enter the lab's folder.
        let disk = env::temp_dir().join(format!("wade-database-{:016x}", rand::random::<u64>()));
        let all = places.nodes.map(|node| node.ip.to_string()).join(" ");
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new("bash");
        command.args(["-c", UNTIL_DESTROYED]).arg(recipe.folder.join("database-node"));
        command.arg(disk).args([place.ip.to_string(), all]);
        command.env("ADMIN_PASSWORD", password).env("ROLE_PASSWORD", password);
        command.process_group(0).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        Ok(Self { place, command, running: None })
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.place.patroni()
    }

    /// Starts it with an empty disk.
    pub(crate) fn start(&mut self) -> Result<()> {
        self.running = Some(self.command.spawn().context("cannot start a database node")?);
        Ok(())
    }

    /// Returns at once. The result waits until the node and its disk are gone.
    pub(crate) fn destroy(&mut self) -> impl FnOnce() + Send + use<> {
        let mut running = self.running.take();
        drop(running.as_mut().map(|it| it.stdin.take()));
        move || drop(running.map(|mut it| it.wait()))
    }
}

impl Drop for DatabaseNode {
    fn drop(&mut self) {
        self.destroy()();
    }
}
