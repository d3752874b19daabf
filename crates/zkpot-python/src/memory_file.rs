//! A file for a library that writes only to a path. conda's Python has no `os.memfd_create`.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;

use pyo3::prelude::*;
use rustix::fs::{MemfdFlags, memfd_create};

/// A file without a directory entry, which exists until its last clone is dropped.
#[pyclass(frozen, from_py_object, module = "zkpot._native")]
#[derive(Clone)]
pub struct MemoryFile(Arc<OwnedFd>);

#[pymethods]
impl MemoryFile {
    #[new]
    fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("zkpot", MemfdFlags::CLOEXEC)?.into()))
    }

    #[getter]
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}
