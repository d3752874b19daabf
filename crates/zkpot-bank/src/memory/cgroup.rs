//! The memory that the limits of a process's control groups leave.

use std::fs;
use std::path::{Path, PathBuf};

use procfs_core::process::MountInfos;
use procfs_core::{FromRead, ProcessCGroups};

/// The names of one version's files, and of the entries of `memory.stat` that the kernel can reclaim.
/// Those exclude tmpfs and shared memory. A group may not be allowed to swap, so swap does not count.
struct Interface {
    limit: &'static str,
    usage: &'static str,
    reclaimable: &'static [&'static str],
}

const VERSION_1: Interface = Interface {
    limit: "memory.limit_in_bytes",
    usage: "memory.usage_in_bytes",
    reclaimable: &["total_active_file", "total_inactive_file"],
};
const VERSION_2: Interface = Interface {
    limit: "memory.max",
    usage: "memory.current",
    reclaimable: &["active_file", "inactive_file", "slab_reclaimable"],
};

/// Returns the least bytes that the group of the process in `process_directory`, or a visible
/// ancestor of it, can still be charged. Returns `None` if none has a limit.
pub(super) fn read_available_bytes(process_directory: &Path) -> Option<u64> {
    let groups = ProcessCGroups::from_file(process_directory.join("cgroup")).ok()?;
    let mounts = MountInfos::from_file(process_directory.join("mountinfo")).ok()?;
    let read_mount = |mount: &procfs_core::process::MountInfo| {
        let (interface, group) = match mount.fs_type.as_str() {
            "cgroup2" => (VERSION_2, groups.0.iter().find(|group| group.hierarchy == 0)?),
            "cgroup" if mount.super_options.contains_key("memory") => {
                let has_memory = |names: &[String]| names.iter().any(|name| name == "memory");
                (VERSION_1, groups.0.iter().find(|group| has_memory(&group.controllers))?)
            }
            _ => return None,
        };
        // A container can see its own group at the mount point under any path.
        let path = Path::new(&group.pathname).strip_prefix(&mount.root).unwrap_or(Path::new(""));
        let directories = path.ancestors().map(|path| mount.mount_point.join(path));
        directories.filter_map(|directory| interface.read_available_bytes(directory)).min()
    };
    mounts.iter().filter_map(read_mount).min()
}

impl Interface {
    fn read_available_bytes(&self, directory: PathBuf) -> Option<u64> {
        let read_text = |name| fs::read_to_string(directory.join(name)).ok();
        let read_number = |name| read_text(name)?.trim().parse::<u64>().ok();
        let (limit, usage) = (read_number(self.limit)?, read_number(self.usage).unwrap_or(0));
        let statistics = read_text("memory.stat").unwrap_or_default();
        let entries = statistics.lines().filter_map(|line| line.split_once(' '));
        let reclaimable = entries.filter(|(name, _)| self.reclaimable.contains(name));
        let reclaimable: u64 = reclaimable.filter_map(|(_, value)| value.parse::<u64>().ok()).sum();
        Some(limit.saturating_sub(usage.saturating_sub(reclaimable)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `groups` is a directory below the mount point, a limit, a usage and `memory.stat`.
    fn read_mock(
        membership: &str,
        mount: &str,
        interface: Interface,
        groups: &[[&str; 4]],
    ) -> Option<u64> {
        let directory = tempfile::tempdir().unwrap();
        let (path, mount_point) = (directory.path(), directory.path().join("mount"));
        fs::write(path.join("cgroup"), membership).unwrap();
        let mount = mount.replace("MOUNT", mount_point.to_str().unwrap());
        fs::write(path.join("mountinfo"), format!("30 20 0:26 {mount}\n")).unwrap();
        for [name, contents @ ..] in groups {
            fs::create_dir_all(mount_point.join(name)).unwrap();
            for (file, content) in
                [interface.limit, interface.usage, "memory.stat"].iter().zip(contents)
            {
                fs::write(mount_point.join(name).join(file), format!("{content}\n")).unwrap();
            }
        }
        read_available_bytes(path)
    }

    fn read_version_2(groups: &[[&str; 4]]) -> Option<u64> {
        read_mock("0::/slice/service\n", "/ MOUNT rw - cgroup2 cgroup2 rw", VERSION_2, groups)
    }

    #[test]
    fn other_services_count_towards_the_limit_of_their_parent() {
        let groups =
            [["slice", "1000", "900", "anon 900"], ["slice/service", "500", "0", "anon 0"]];
        assert_eq!(read_version_2(&groups), Some(100));
    }

    #[test]
    fn page_cache_is_available_and_tmpfs_is_not() {
        let statistics = "file 900\nshmem 600\nactive_file 100\ninactive_file 200";
        assert_eq!(read_version_2(&[["slice/service", "1000", "900", statistics]]), Some(400));
        assert_eq!(read_version_2(&[["slice/service", "max", "900", statistics]]), None);
    }

    #[test]
    fn a_container_of_version_1_has_its_group_at_the_mount_point() {
        let mount = "/docker/a MOUNT rw - cgroup cgroup rw,memory";
        let groups = [["", "1000", "700", "inactive_file 5\ntotal_inactive_file 200"]];
        let actual = read_mock("5:cpu:/b\n4:memory:/docker/a\n", mount, VERSION_1, &groups);
        assert_eq!(actual, Some(500));
    }
}
