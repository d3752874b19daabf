//! Makes the next start rebuild an index on which redb panics during a commit.
//!
//! On some damaged pages redb panics again while it unwinds, which aborts the process, and would do
//! so after every start. Only a panic hook runs before that abort.

use std::cell::Cell;
use std::panic;
use std::sync::{Arc, Once};

use super::disk::DiskFile;

/// These bytes of an index hold redb's magic number.
const MAGIC_LENGTH: usize = 8;

thread_local! {
    static GUARDED_FILE: Cell<Option<Arc<dyn DiskFile>>> = const { Cell::new(None) };
}

/// Runs `operation`. If it panics, `file` is made unreadable before any unwinding.
pub(super) fn invalidate_on_panic<T>(file: &Arc<dyn DiskFile>, operation: impl FnOnce() -> T) -> T {
    static HOOK_INSTALLATION: Once = Once::new();
    // A hook cannot be installed during unwinding.
    if !std::thread::panicking() {
        HOOK_INSTALLATION.call_once(install_hook);
    }
    GUARDED_FILE.set(Some(Arc::clone(file)));
    let result = operation();
    GUARDED_FILE.take();
    result
}

fn install_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if let Ok(Some(file)) = GUARDED_FILE.try_with(Cell::take) {
            let result = file.write_at(0, &[0xff; MAGIC_LENGTH]);
            tracing::error!(
                ?result,
                "the index is damaged; marking it for a rebuild at the next start"
            );
        }
        previous_hook(information);
    }));
}
