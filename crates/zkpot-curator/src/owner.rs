//! Lets root run a command on the curator's state directory without leaving files that only root can read.
//!
//! Changing their owner afterwards would follow paths that the curator's user controls.

use std::path::Path;

/// Runs `operation` with the user and the group of `directory` on this thread, if the process is root's.
/// If that user cannot reach `directory`, no curator can be using it, and root writes the files.
#[cfg(target_os = "linux")]
pub(crate) fn run_as_owner<T>(directory: &Path, operation: impl FnOnce() -> T) -> T {
    use std::os::unix::fs::MetadataExt;

    use rustix::process::{Gid, Uid, getegid, geteuid};
    use rustix::thread::{set_thread_res_gid, set_thread_res_uid};

    let metadata = directory.metadata().ok();
    let Some(owner) = metadata.filter(|owner| geteuid().is_root() && owner.uid() != 0) else {
        return operation();
    };
    let original_group = getegid();
    let restore_ids = || {
        let result = set_thread_res_uid(None, Uid::ROOT, None);
        result
            .and_then(|()| set_thread_res_gid(None, original_group, None))
            .expect("the saved ids permit it");
    };
    let has_changed = set_thread_res_gid(None, Gid::from_raw(owner.gid()), None).is_ok()
        && set_thread_res_uid(None, Uid::from_raw(owner.uid()), None).is_ok();
    if !has_changed || directory.read_dir().is_err() {
        restore_ids();
    }
    let output = operation();
    restore_ids();
    output
}

/// Runs `operation`.
#[cfg(not(target_os = "linux"))]
pub(crate) fn run_as_owner<T>(_: &Path, operation: impl FnOnce() -> T) -> T {
    operation()
}
