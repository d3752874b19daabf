//! Replaces one file of an export by the input, with a valid checksum, and audits the export. The audit
//! must not panic, and may pass only with the summary of the original export.
#![no_main]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use zkpot_audit::{AuditSummary, Export, Source, audit_rounds};
use zkpot_fuzz::{GENESIS, get_fixture_path};

const MAGIC_LENGTH: usize = 8;
/// The only round of the fixture's `range-export`.
const ROUND: u64 = 6;

struct Fixture {
    directory: TempDir,
    files: Vec<(PathBuf, Vec<u8>)>,
    summary: AuditSummary,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (directory, mut files) = (TempDir::new().unwrap(), Vec::new());
    for entry in fs::read_dir(get_fixture_path("range-export")).unwrap().map(Result::unwrap) {
        let path = directory.path().join(entry.file_name());
        fs::copy(entry.path(), &path).unwrap();
        files.push((path, fs::read(entry.path()).unwrap()));
    }
    let summary = audit_export(directory.path()).expect("the fixture's export is valid");
    Fixture { directory, files, summary }
});

fn audit_export(directory: &Path) -> Option<AuditSummary> {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| Builder::new_current_thread().build().unwrap());
    let source = Source::Export(Export::open(directory).ok()?);
    RUNTIME.block_on(audit_rounds(GENESIS.clone(), source, ROUND..=ROUND, |_| {})).ok()
}

fuzz_target!(|bytes: &[u8]| {
    let Fixture { directory, files, summary } = &*FIXTURE;
    let Some((content, _checksum)) = bytes.split_last_chunk::<32>() else { return };
    let file = files.iter().find(|(_, original)| content.starts_with(&original[..MAGIC_LENGTH]));
    let Some((path, original)) = file else { return };
    fs::write(path, [content, &Sha256::digest(content)].concat()).unwrap();
    if let Some(actual) = audit_export(directory.path()) {
        assert_eq!(actual, *summary);
    }
    fs::write(path, original).unwrap();
});
