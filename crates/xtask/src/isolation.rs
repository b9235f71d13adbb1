//! What keeps tests that run side by side out of each other's way, where the machine allows it.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

use anyhow::Result;
use rustix::fs::{StatVfsMountFlags, statvfs};
use tempfile::TempDir;
use wade_lab_postgres::{TEMPLATE_VARIABLE, Template};

use crate::shell::{command, succeeds};

const MEMORY_FOLDER: &str = "/dev/shm";
/// A container's is often just 64 MiB.
const MIN_MEMORY_FOLDER_BYTES: u64 = 8 << 30;

pub(crate) struct Isolation {
    /// Only root may make a network namespace.
    has_networks: bool,
    in_memory: Option<TempDir>,
    /// Without it, each test that needs PostgreSQL says why that cannot be started.
    postgres: Option<Template>,
}

impl Isolation {
    pub(crate) fn new() -> Result<Self> {
        let has_networks = succeeds(&mut in_a_new_network(&command("true", "")));
        if !has_networks {
            println!("The tests share this machine's ports, since `unshare --net` or `ip` fails.");
        }
        Ok(Self { has_networks, in_memory: folder_in_memory()?, postgres: Template::new().ok() })
    }

    /// The command with a loopback interface of its own, so that it has every port and reaches nothing else.
    pub(crate) fn apart(&self, mut command: Command) -> Command {
        command.envs(self.postgres.iter().map(|it| (TEMPLATE_VARIABLE, it.path())));
        if self.has_networks { in_a_new_network(&command) } else { command }
    }

    /// Has it keep its files in memory, which leaves the disk to the tests that need one.
    pub(crate) fn spare_the_disk(&self, command: &mut Command) {
        command.envs(self.in_memory.iter().map(|it| ("TMPDIR", it.path())));
    }
}

fn in_a_new_network(inner: &Command) -> Command {
    let mut outer = command("unshare", "--net sh -c");
    outer.args([r#"ip link set lo up && exec "$@""#, "sh"]);
    outer.arg(inner.get_program()).args(inner.get_args());
    if let Some(folder) = inner.get_current_dir() {
        outer.current_dir(folder);
    }
    outer.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
    outer
}

fn folder_in_memory() -> Result<Option<TempDir>> {
    let is_fit = statvfs(Path::new(MEMORY_FOLDER)).is_ok_and(|it| {
        it.f_bavail * it.f_frsize >= MIN_MEMORY_FOLDER_BYTES
            && !it.f_flag.intersects(StatVfsMountFlags::NOEXEC | StatVfsMountFlags::RDONLY)
    });
    if !is_fit {
        return Ok(None);
    }
    let folder = TempDir::with_prefix_in("wade-", MEMORY_FOLDER)?;
    // Like /tmp, since root runs PostgreSQL as another user.
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o1777))?;
    Ok(Some(folder))
}
