//! Keeps a panic in redb from aborting the process.
//!
//! On some damaged pages redb panics during a commit, and again in a destructor while it unwinds, which
//! aborts. So a commit runs on a thread of its own, whose panic hook never returns.

use std::cell::Cell;
use std::sync::{Once, mpsc};
use std::{io, panic, thread};

use super::disk::DiskFile;

/// These bytes of an index hold redb's magic number.
const MAGIC_LENGTH: usize = 8;

thread_local! {
    /// Tells the waiting thread about a panic of this one.
    static REPORT_PANIC: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) };
}

/// Returns the result of `operation`, or `None` if it panics. Then `file` is made unreadable, and
/// nothing that `operation` holds is ever dropped, so no other thread may wait for its locks.
pub(super) fn invalidate_on_panic<T: Send + 'static>(
    file: &dyn DiskFile,
    operation: impl FnOnce() -> T + Send + 'static,
) -> io::Result<Option<T>> {
    static HOOK_INSTALLATION: Once = Once::new();
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().name("storage-redb".into()).spawn(move || {
        HOOK_INSTALLATION.call_once(install_hook);
        let panic_sender = sender.clone();
        REPORT_PANIC.set(Some(Box::new(move || drop(panic_sender.send(None)))));
        drop(sender.send(Some(operation())));
    })?;
    let result = receiver.recv().ok().flatten();
    if result.is_none() {
        file.write_at(0, &[0xff; MAGIC_LENGTH])?;
    }
    Ok(result)
}

fn install_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        previous_hook(information);
        if let Ok(Some(report_panic)) = REPORT_PANIC.try_with(Cell::take) {
            report_panic();
            loop {
                thread::park();
            }
        }
    }));
}
