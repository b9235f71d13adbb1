//! Measuring the process against its [budget of memory](wade_limits::memory).

use std::{fs, path::Path, time::Duration};

use wade_limits::memory;

/// Peers can add a few mebibytes in this time.
const MEASURE_EVERY: Duration = Duration::from_millis(500);

/// Without a `setting` in bytes, the budget is what the process's cgroup allows, or else what the machine has.
pub(crate) async fn measure(setting: Option<u64>) {
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let of_cgroup = cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups);
    let budget = setting.or(of_cgroup.into_iter().chain(of_the_machine()).min());
    let mut has_warned = false;
    while let Some((used, budget)) = in_use().zip(budget) {
        memory::record_use(used, budget);
        if memory::is_short() && !std::mem::replace(&mut has_warned, true) {
            let (used_mib, budget_mib) = (used >> 20, budget >> 20);
            tracing::warn!(used_mib, budget_mib, "memory is short, so fewer events may wait in it");
        }
        tokio::time::sleep(MEASURE_EVERY).await;
    }
    tracing::info!("memory cannot be measured on this system, so only fixed quotas bound it");
}

/// The bytes that no file backs, and that the kernel therefore cannot take back.
fn in_use() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let amount = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(amount.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// Not from `/proc/meminfo`, which our systemd unit hides.
fn of_the_machine() -> Option<u64> {
    #[cfg(target_os = "linux")]
    return nix::sys::sysinfo::sysinfo().ok().map(|machine| machine.ram_total());
    #[cfg(not(target_os = "linux"))]
    None
}

/// The lowest limit of the `cgroups` that a process is in and of those above them, in either version.
fn cgroup_limit(root: &Path, cgroups: &str) -> Option<u64> {
    let limit_of = |line: &str| {
        let (folder, file, group) = match line.split_once(':')?.1.split_once(":/")? {
            ("", group) => (root.to_owned(), "memory.max", group),
            ("memory", group) => (root.join("memory"), "memory.limit_in_bytes", group),
            _ => return None,
        };
        let read = |group| fs::read_to_string(folder.join(group).join(file)).ok();
        Path::new(group).ancestors().filter_map(|group| read(group)?.trim().parse().ok()).min()
    };
    cgroups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_budget_is_the_lowest_limit_of_a_cgroup_and_those_above_it() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("system.slice/memory.max", "1000\n"),
            ("system.slice/wade.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, limit).unwrap();
        }
        let limit = |cgroups| cgroup_limit(root.path(), cgroups);
        assert_eq!(limit("0::/system.slice/wade.service\n"), Some(1000));
        assert_eq!(limit("5:cpu:/docker/1\n4:memory:/docker/1\n"), Some(2000));
        assert_eq!(limit("0::/user.slice\n"), None);
    }
}
