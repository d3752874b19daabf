//! Banks that share a state directory, and the migration of its files to one subdirectory for each.

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use zkpot_bank::{
    Bank, BankError, OutcomeName, SendOptions, SendReport, read_model_file_with_keyring,
};
use zkpot_client::TransactionKind;
use zkpot_files::{FileFormat, IfExists, list_directory};
use zkpot_secrets::{Keyring, Passphrase, SecretDirectory};
use zkpot_train::{ModelFile, SyntheticPopulation};

use self::mock::MockCluster;

struct Fixture {
    cluster: MockCluster,
    directory: TempDir,
    /// Indexed by bank id.
    models: [ModelFile; 2],
}

impl Fixture {
    async fn new() -> Self {
        let population = SyntheticPopulation::new(1, 4).unwrap();
        let models = [0, 1].map(|index| population.train_bank_model(index, &[], 0).unwrap());
        let schema_digest = models[0].get_private_model().schema_digest.into();
        let cluster =
            MockCluster::start_with(1, |c| c.settings.schema_digest = schema_digest).await;
        let fixture = Self { cluster, directory: tempfile::tempdir().unwrap(), models };
        fixture.cluster.genesis.write_file(&fixture.get_path("genesis"), IfExists::Fail).unwrap();
        fixture
    }

    fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Opens bank `bank_id` in the shared state directory. Its key is encrypted with any `passphrase`.
    fn open_bank(&self, bank_id: usize, passphrase: Option<&str>) -> Result<Bank, BankError> {
        let key = &self.cluster.get_consortium().bank_keys[bank_id];
        let key_path = self.get_path(format!("{bank_id}.key"));
        match passphrase {
            Some(text) => {
                Passphrase::new(text).unwrap().write_file(key, &key_path, IfExists::Replace)
            }
            None => key.write_file(&key_path, IfExists::Replace),
        }
        .unwrap();
        let path = self.get_path(format!("{bank_id}.toml"));
        fs::write(&path, format!("genesis = 'genesis'\nkey = '{bank_id}.key'")).unwrap();
        Bank::open_with_keyring(&path, create_keyring(passphrase))
    }

    async fn register_model(&self, bank_id: usize, passphrase: Option<&str>) -> SendReport {
        let bank = self.open_bank(bank_id, passphrase).unwrap();
        let report =
            bank.register_model(&self.models[bank_id], &SendOptions::default()).await.unwrap();
        assert_eq!(report.outcome, OutcomeName::Saved);
        report
    }

    /// Registers the models of the first `bank_count` banks, and gives their files the layout of releases
    /// 0.1 to 0.4. The copies are encrypted with any `passphrase`.
    async fn create_unmigrated_directory(
        &self,
        bank_count: usize,
        passphrase: Option<&str>,
    ) -> Vec<SendReport> {
        let copies = SecretDirectory::new(self.get_path("old/models"), create_keyring(passphrase));
        fs::create_dir_all(self.get_path("old/registrations/1")).unwrap();
        let mut reports = Vec::new();
        for bank_id in 0..bank_count {
            let report = self.register_model(bank_id, None).await;
            copies.write_file(&format_copy_name(&report), &self.models[bank_id]).unwrap();
            for path in
                list_directory(&self.get_path(format!("state/banks/{bank_id}/registrations/1")))
                    .unwrap()
            {
                fs::rename(
                    &path,
                    self.get_path("old/registrations/1").join(path.file_name().unwrap()),
                )
                .unwrap();
            }
            reports.push(report);
        }
        fs::remove_dir_all(self.get_path("state")).unwrap();
        fs::rename(self.get_path("old"), self.get_path("state")).unwrap();
        reports
    }

    /// Asserts that bank `bank_id` has exactly the registration of `report`, its receipt and its model.
    fn assert_own_state(&self, bank_id: usize, passphrase: Option<&str>, report: &SendReport) {
        let bank = self.open_bank(bank_id, passphrase).unwrap();
        let send_log = bank.get_session().get_send_log();
        let stored = send_log.list_transactions(TransactionKind::Registration, 1).unwrap();
        assert_eq!(
            Vec::from_iter(stored.iter().map(|stored| stored.get_header())),
            [&report.header]
        );
        assert!(send_log.find_receipt(&report.header).unwrap().is_some());
        // This model has another blinding seed than the stored copy.
        let (model, schema) =
            (&self.models[bank_id], SyntheticPopulation::new(1, 4).unwrap().get_schema().clone());
        let imported = ModelFile::from_source(model.get_source_model().clone(), &schema).unwrap();
        assert!(bank.reuse_sent_model(&imported).unwrap() == *model);
        let directory = self.get_path(format!("state/banks/{bank_id}/models"));
        let path = directory.join(format_copy_name(report));
        assert_eq!(ModelFile::read_file(&path).is_ok(), passphrase.is_none());
        assert!(
            read_model_file_with_keyring(&path, &create_keyring(passphrase)).unwrap() == *model
        );
        assert_eq!(
            list_directory(&directory).unwrap().len(),
            1 + usize::from(passphrase.is_some())
        );
    }
}

fn create_keyring(passphrase: Option<&str>) -> Keyring {
    let keyring = Keyring::default();
    passphrase.into_iter().for_each(|text| keyring.add_passphrase(Passphrase::new(text).unwrap()));
    keyring
}

fn format_copy_name(report: &SendReport) -> String {
    format!("{}.zkm", report.header.body.get_registration().unwrap().commitment)
}

#[tokio::test]
async fn a_bank_needs_no_passphrase_of_another_one() {
    let fixture = Fixture::new().await;
    let passphrases = [Some("the first passphrase"), None];
    let first = fixture.register_model(0, passphrases[0]).await;
    let second = fixture.register_model(1, passphrases[1]).await;
    fixture.assert_own_state(0, passphrases[0], &first);
    fixture.assert_own_state(1, passphrases[1], &second);
}

#[tokio::test]
async fn the_files_of_a_lone_bank_keep_their_earlier_paths() {
    let fixture = Fixture::new().await;
    let report = &fixture.create_unmigrated_directory(1, None).await[0];
    fixture.assert_own_state(0, None, report);
    let receipt_name = format!("registrations/1/{}.receipt", report.header.compute_id());
    for name in [receipt_name, format!("models/{}", format_copy_name(report))] {
        let [old_path, new_path] = ["state", "state/banks/0"]
            .map(|directory| fixture.get_path(directory).join(&name).canonicalize().unwrap());
        assert_eq!(old_path, new_path);
    }
    // A bank that joins later takes nothing through those links.
    fixture.assert_own_state(1, None, &fixture.register_model(1, None).await);
    fixture.assert_own_state(0, None, report);
}

#[tokio::test]
async fn each_bank_migrates_only_its_own_files() {
    for passphrase in [None, Some("the shared passphrase")] {
        let fixture = Fixture::new().await;
        let reports = fixture.create_unmigrated_directory(2, passphrase).await;
        let count_files = || {
            ["state/registrations/1", "state/models"]
                .map(|name| list_directory(&fixture.get_path(name)).unwrap().len())
        };
        let identity_count = usize::from(passphrase.is_some());
        // The other bank may still run an earlier release.
        fixture.assert_own_state(0, passphrase, &reports[0]);
        assert_eq!(count_files(), [2, 1 + identity_count]);
        fixture.assert_own_state(1, passphrase, &reports[1]);
        assert_eq!(count_files(), [0, identity_count]);
    }
}

#[tokio::test]
async fn a_migration_continues_after_a_crash_between_any_two_files() {
    for bank_count in [1, 2] {
        // The transaction, the receipt and the copy have each been moved or not. The copy of a shared
        // directory is written before it is removed.
        for moved_mask in 0..8 {
            let fixture = Fixture::new().await;
            let reports = fixture.create_unmigrated_directory(bank_count, None).await;
            let id = reports[0].header.compute_id();
            let names = [
                format!("registrations/1/{id}.transaction"),
                format!("registrations/1/{id}.receipt"),
                format!("models/{}", format_copy_name(&reports[0])),
            ];
            for (index, name) in
                names.iter().enumerate().filter(|(index, _)| moved_mask >> index & 1 == 1)
            {
                let [source, target] = ["state", "state/banks/0"]
                    .map(|directory| fixture.get_path(directory).join(name));
                fs::create_dir_all(target.parent().unwrap()).unwrap();
                match index {
                    2 => fs::copy(source, target).map(drop),
                    _ => fs::rename(source, target),
                }
                .unwrap();
            }
            for (bank_id, report) in reports.iter().enumerate() {
                fixture.assert_own_state(bank_id, None, report);
            }
        }
    }
}

#[tokio::test]
async fn an_unanswered_transaction_stays_so_even_if_its_file_is_damaged() {
    for is_damaged in [false, true] {
        let fixture = Fixture::new().await;
        let header = &fixture.create_unmigrated_directory(2, None).await[1].header;
        let path = fixture.get_path(format!("state/registrations/1/{}", header.compute_id()));
        fs::rename(path.with_extension("receipt"), path.with_extension("01.unanswered")).unwrap();
        if is_damaged {
            fs::write(path.with_extension("transaction"), "").unwrap();
        }
        let [other, own] = [0, 1].map(|bank_id| fixture.open_bank(bank_id, None).unwrap());
        other.get_session().get_send_log().list_rounds(TransactionKind::Registration).unwrap();
        assert!(own.get_session().get_send_log().is_unanswered(header).unwrap());
    }
}
