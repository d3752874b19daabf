//! Which ways of restoring a data directory are detected.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use zkpot_ledger::{ConfigurationHash, PublicKey};

use crate::{DataDirectory, DirectoryIdentity, Origin};

const IDENTITY: DirectoryIdentity =
    DirectoryIdentity { genesis_hash: ConfigurationHash([1; 32]), public_key: PublicKey([2; 32]) };
/// Longer than the resolution of file times.
const STEP_DELAY: Duration = Duration::from_millis(20);

/// Opens `data` like a start, extends its log like a commit, and returns the detected origin.
fn start_and_commit(parent: &Path) -> Origin {
    let directory = DataDirectory::open(&parent.join("data"), IDENTITY).unwrap();
    let log = directory.open_store_files(&zkpot_ledger::SecretKey::from_seed([1; 32])).unwrap().log;
    let length = log.get_length().unwrap();
    let origin = directory.get_origin_file().detect_origin(length).unwrap();
    log.write_at(length, &[1]).unwrap();
    directory.get_origin_file().write_origin(Origin::Original, length + 1).unwrap();
    origin
}

/// Returns the origin at the start after `script`, which finds an older copy in `snapshot`.
fn detect_after_script(script: &str) -> Origin {
    let parent = tempfile::tempdir().unwrap();
    let run_script = |script| {
        std::thread::sleep(STEP_DELAY);
        let status = Command::new("sh").args(["-ec", script]).current_dir(&parent).status();
        assert!(status.unwrap().success(), "{script}");
    };
    assert_eq!(start_and_commit(parent.path()), Origin::Empty);
    run_script("cp -a data snapshot");
    assert_eq!(start_and_commit(parent.path()), Origin::Original);
    run_script(script);
    start_and_commit(parent.path())
}

#[test]
fn detects_each_way_of_copying_files_back() {
    for script in [
        "rm -r data; mv snapshot data",
        "rm -r data; cp -a snapshot data",
        "rm -r data/*; tar -C snapshot -c . | tar -C data -x",
        "tar -C snapshot -c . | tar -C data -x --overwrite",
        "cp -r snapshot/. data",
        "cp -a snapshot/. data",
        // Like rsync, which skips unchanged files: by default, and in place with and without times.
        "mv snapshot/origin data; mv snapshot/log/* data/log",
        "cp -p snapshot/origin data; cp -p snapshot/log/* data/log",
        "cp snapshot/origin data; cp snapshot/log/* data/log",
        "cp snapshot/log/* data/log",
        "rm -r data snapshot/origin; mv snapshot data",
        "rm -r data snapshot/origin snapshot/watermark; mv snapshot data",
        "rm data/log/*",
        "echo damage > data/origin",
    ] {
        assert_eq!(detect_after_script(script), Origin::Copied, "{script}");
    }
}

#[test]
fn accepts_a_directory_whose_content_is_unchanged() {
    for script in [
        "tar -cf backup.tar --atime-preserve data",
        "cp -al data links",
        "mv data other; mv other data",
        "chmod -R g+rw data; chown -R $(id -u) data; touch data/*",
    ] {
        assert_eq!(detect_after_script(script), Origin::Original, "{script}");
    }
}

#[test]
fn trusts_neither_a_directory_of_release_0_2_nor_its_backup() {
    for script in [
        "rm data/origin; truncate -s 12 data/watermark",
        "rm -r data snapshot/origin; truncate -s 12 snapshot/watermark; mv snapshot data",
        "rm -r data snapshot/origin; truncate -s 12 snapshot/watermark; cp -r snapshot data",
    ] {
        assert_eq!(detect_after_script(script), Origin::Copied, "{script}");
    }
}
