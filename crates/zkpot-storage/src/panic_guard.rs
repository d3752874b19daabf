//! Keeps a panic in redb from aborting the process.
//!
//! On some damaged pages redb panics during a commit, and again in a destructor while it unwinds, which
//! aborts. So a commit runs on a thread of its own, which the panic hook parks at its second panic.
//! From then on, no call of [`panic::set_hook`] or [`panic::take_hook`] returns.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::sync::{Once, mpsc};
use std::{io, panic, thread};

use super::disk::DiskFile;

/// These bytes of an index hold redb's magic number.
const MAGIC_LENGTH: usize = 8;

thread_local! {
    /// Tells the waiting thread about a second panic of this one.
    static REPORT_PANIC: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) };
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// The handle of that thread, which ends when it is dropped. The thread exists from the start, so that
/// no commit fails for lack of one.
pub(super) struct GuardedThread(mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl GuardedThread {
    pub fn start() -> io::Result<Self> {
        static HOOK_INSTALLATION: Once = Once::new();
        let (sender, operations) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::Builder::new().name("storage-redb".into()).spawn(move || {
            HOOK_INSTALLATION.call_once(install_hook);
            operations.into_iter().for_each(|operation| operation());
        })?;
        Ok(Self(sender))
    }

    /// Returns the result of `operation`, or `None` if it panics. Then `file` is made unreadable, and
    /// what `operation` holds may never be dropped. So no other thread may wait for its locks, and
    /// this must not be called again.
    pub fn invalidate_on_panic<T: Send + 'static>(
        &self,
        file: &dyn DiskFile,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<Option<T>> {
        let (sender, receiver) = mpsc::channel();
        // After a failure, the receiver has no sender.
        let _ = self.0.send(Box::new(move || {
            let panic_sender = sender.clone();
            REPORT_PANIC.set(Some(Box::new(move || drop(panic_sender.send(None)))));
            drop(sender.send(panic::catch_unwind(AssertUnwindSafe(operation)).ok()));
        }));
        let result = receiver.recv().ok().flatten();
        if result.is_none() {
            file.write_at(0, &[0xff; MAGIC_LENGTH])?;
        }
        Ok(result)
    }
}

fn install_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        previous_hook(information);
        if HAS_PANICKED.replace(true)
            && let Ok(Some(report_panic)) = REPORT_PANIC.try_with(Cell::take)
        {
            report_panic();
            loop {
                thread::park();
            }
        }
    }));
}
