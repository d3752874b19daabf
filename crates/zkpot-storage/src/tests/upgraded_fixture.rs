//! The files `packs/index-copy` and `packs/stops` as release 0.4 wrote them, on a log of release 0.3.
//!
//! Never replace the archive: `scripts/create_upgraded_fixture.py` adds that of a new release.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde::Deserialize;
use zkpot_consensus::JournalEntry;
use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, Round, SecretKey, Signer, TransactionId};

use crate::{DataDirectory, DirectoryIdentity, StoreWriter};

const ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../zkpot/tests/fixtures/format-4-upgraded.tar.gz");

#[derive(Deserialize)]
struct Expected {
    last_old_round: Round,
    stopped_round: Round,
    stopped_id: TransactionId,
}

struct Fixture(tempfile::TempDir);

impl Fixture {
    fn extract_archive() -> (Self, Expected) {
        let fixture = Self(tempfile::tempdir().unwrap());
        let mut command = Command::new("tar");
        command.args(["--extract", "--gzip", "--no-same-owner", "--file", ARCHIVE_PATH]);
        assert!(command.current_dir(fixture.0.path()).status().unwrap().success());
        let text = fs::read(fixture.get_path("expected.json")).unwrap();
        (fixture, serde_json::from_slice(&text).unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn open_writer(&self) -> StoreWriter {
        let genesis = Configuration::read_file(&self.get_path("genesis.zkc")).unwrap();
        let key = SecretKey::read_file(&self.get_path("validator-0.key")).unwrap();
        let identity = DirectoryIdentity {
            genesis_hash: genesis.get_hash(),
            public_key: key.get_public_key(),
        };
        let directory = DataDirectory::open(&self.get_path("validator-0"), identity).unwrap();
        StoreWriter::open(directory.open_store_files(&key).unwrap(), genesis.into()).unwrap()
    }
}

#[test]
fn the_stored_index_copy_locates_the_old_rounds_after_wide_damage() {
    let (fixture, expected) = Fixture::extract_archive();
    let [copy_path, log_path, index_path] = ["packs/index-copy", "log/000000.log", "index.redb"]
        .map(|name| fixture.get_path("validator-0").join(name));
    let (expected_copy, mut log) = (fs::read(&copy_path).unwrap(), fs::read(&log_path).unwrap());
    let read_last_rounds = || {
        let writer = fixture.open_writer();
        let store = writer.get_store();
        Vec::from_iter((2..=expected.last_old_round).map(|round| {
            let record = store.read_record(round).unwrap().unwrap();
            let id = record.record.entries[0].header.compute_id();
            (record, store.read_transaction(round, id).unwrap().unwrap())
        }))
    };
    let expected_rounds = read_last_rounds();
    log[..512].fill(0);
    fs::write(&log_path, log).unwrap();
    fs::remove_file(index_path).unwrap();
    assert_eq!(read_last_rounds(), expected_rounds);
    assert!(fs::read(&copy_path).unwrap() == expected_copy, "the copy was replaced");
}

#[test]
fn the_stored_stop_of_reporting_outlives_the_log() {
    let (fixture, expected) = Fixture::extract_archive();
    for name in ["log/000000.log", "index.redb"] {
        fs::remove_file(fixture.get_path("validator-0").join(name)).unwrap();
    }
    let journal = fixture.open_writer().get_store().load_state().unwrap().journal;
    let entry = JournalEntry::InvalidAdmission(expected.stopped_round, expected.stopped_id);
    assert_eq!(journal, [(1, entry)]);
}
