//! The operating system process: its allocator, file descriptors, log, signals and threads.

pub(crate) mod allocator;
pub(crate) mod descriptors;
pub(crate) mod logging;
pub(crate) mod signal;
pub(crate) mod supervisor;
pub(crate) mod threads;
