//! The log of a process that has no file descriptor left.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::run_in_child_process;
use crate::disk::{DiskFile, SegmentedFile};

#[test]
fn a_write_waits_for_a_file_descriptor_for_the_next_segment() {
    let name = "tests::descriptors::a_write_waits_for_a_file_descriptor_for_the_next_segment";
    run_in_child_process(name, || {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || SegmentedFile::open(directory.path().to_owned(), 8).unwrap();
        let (file, limit) = (open_file(), getrlimit(Resource::Nofile));
        setrlimit(Resource::Nofile, Rlimit { current: Some(3), ..limit }).unwrap();
        let (sender, results) = mpsc::channel();
        std::thread::spawn(move || sender.send(file.write_at(0, &[1; 12]).is_ok()));
        let early_result = results.recv_timeout(Duration::from_millis(300));
        setrlimit(Resource::Nofile, limit).unwrap();
        assert_eq!(early_result, Err(RecvTimeoutError::Timeout));
        assert_eq!(results.recv(), Ok(true));
        let mut actual = [0; 12];
        open_file().read_at(0, &mut actual).unwrap();
        assert_eq!(actual, [1; 12]);
    });
}
